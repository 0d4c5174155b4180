# `store backup` fails while the schedulers are of release 0.4.0

- **Found by** an independent test of recent fixes.
- **Symptom.** With an empty `archive_directory`, it reported a missing mount and exited with code 1.
- **Cause.** That release writes no markers, so the directory looks like a mount point.
- **Fix.** No copy is required while the store shows that nothing was archived: the ledger has its first event, and no queue has a snapshot.
- **Cost.** The backup reads the queues up to the first snapshot. An empty, unmarked directory is still refused once a queue has a snapshot, and as the target of a restore that has files to put back, because it may be a mount point.
- **Test.** `tests/reproductions/operations/backup_fails_before_scheduler_upgrade.py`, and `tests/store/test_backup.py`.
