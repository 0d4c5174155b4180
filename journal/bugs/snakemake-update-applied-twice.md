# A Snakemake job changed its `update()` output twice

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim without grace, the workflow succeeded with a row appended twice.
- **Cause:** The second attempt started from the file that the first had changed.
- **Fix:** The first attempt makes an atomic backup, which each later one restores. Snakemake's own backup was rejected:
  a kill can leave it incomplete, a job that finishes within the notice deletes it, and an absent output has none.
- **Cost:** One more copy of each such output, which stays until the job has succeeded. Such a job uses no warm worker.
- **Tests:** `tests/reproductions/clients/snakemake_update_applied_twice.py`, `tests/peers/test_snakemake.py`.
