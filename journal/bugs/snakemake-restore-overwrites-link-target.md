# The restore of an `update()` output overwrote a link's target

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** After a reclaim, another job's finished output had the content of the link's former target.
- **Cause:** The first fix of `snakemake-update-applied-twice.md` copied through the link.
- **Fix:** That restore is undone.
- **Tests:** `tests/reproductions/clients/snakemake_restore_overwrites_link_target.py`.
