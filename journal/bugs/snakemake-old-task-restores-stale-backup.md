# A killed Snakemake's task restored a stale backup

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** The rows of later successful runs were lost.
- **Cause:** The first fix of `snakemake-update-applied-twice.md` restored its copy at any later time.
- **Fix:** That restore is undone, and the later attempt fails.
- **Tests:** `tests/reproductions/clients/snakemake_old_task_restores_stale_backup.py`.
