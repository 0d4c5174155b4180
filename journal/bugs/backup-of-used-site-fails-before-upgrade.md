# The backup of a used 0.4.0 site failed

- **Found by** an independent test of recent fixes.
- **Symptom.** After one job, `store backup` took the empty archive for a missing mount.
- **Cause.** [An earlier fix](backup-fails-before-scheduler-upgrade.md) required an event with sequence number 1, which a job or a pilot can take.
- **Fix.** No event is archived while the checkpoint's key has been written only once.
- **Cost.** None.
- **Tests.** `tests/reproductions/operations/backup_of_used_site_fails_before_upgrade.py`, `tests/store/test_backup.py`.
