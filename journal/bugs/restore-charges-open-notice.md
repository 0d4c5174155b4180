# A restore charged the lost period to a pilot in its notice

- **Found by** an independent test of the operator's tools.
- **Symptom.** `usage` and `node history` showed the pilot on free nodes from the backup until the restore.
- **Cause.** The first term reopened the backup's notices, and their first proof extended the ownerships.
- **Fix.** A notice of an earlier generation ends at the backup's time.
- **Tests.** `tests/scheduler/test_event_log.py`.
