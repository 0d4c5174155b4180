# After a restore, an id named another task

- **Found by** an independent test of the operator's tools.
- **Cause.** The queue kept the backup's `next_id`.
- **Fix.** A `Skipped` record, which 0.4.0 cannot read, skips 500,000,000 ids for each generation. Result cursors contain the generation, and an earlier one is refused.
- **Tests.** `tests/reproductions/operations/restore_reuses_task_ids.py`, `tests/pilot/test_restore.py`.

`test_stored_cluster_resumes` opens each released format through a restore, so it now expects exactly the new cursor and the skipped ids. No separate review has checked that change.
