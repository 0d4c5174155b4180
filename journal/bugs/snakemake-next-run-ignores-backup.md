# Snakemake's next run updated a half-updated output

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** After a reclaim and Ctrl-C, the next run appended a row twice and deleted the intact backup.
- **Cause:** Nothing checked for an unfinished update of an earlier run.
- **Fix:** A task fails while Snakemake's backup of its output exists. The script's control required the restore that
  was undone; both of its cases now accept a failure, but only with an intact backup.
- **Cost:** The user must move the backup. The bug stays open where no backup exists: the output was absent at first,
  or the attempt finished within the notice.
- **Tests:** `tests/reproductions/clients/snakemake_next_run_ignores_backup.py`, `tests/peers/test_snakemake.py`.
