# A restore from a survivor lost acknowledged tasks

- **Found by** an independent test of the operator's tools.
- **Cause.** It read only the database, which lags the write-ahead log.
- **Fix.** The restore copies the member, marks its whole log as committed, and lets etcd apply it with `--force-new-cluster`. It needs disk space for that copy.
- **Tests.** `tests/reproductions/operations/restore_from_survivor_drops_logged_writes.py`, `tests/store/test_backup.py`.
