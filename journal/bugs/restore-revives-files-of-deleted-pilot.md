# A restore put back the files of a deleted pilot

- **Found by** an independent test of the operator's tools.
- **Symptom.** After repeated backups to one file, a restore copied files into the archive that no command deletes. Release 0.4.0 did not have this bug.
- **Cause.** Nothing was ever deleted from `FILE.archive`.
- **Fix.** A successful backup deletes the files of the copy that the archive lacked, and whose queue the store lacked, before it began. An exact mirror was rejected: it would delete the last copy of a file that the archive has lost.
- **Cost.** One more scan of the queues' keys if the copy has such files. The purged files of an existing pilot stay in the copy until `pilot delete`.
- **Tests.** `tests/reproductions/operations/restore_revives_files_of_deleted_pilot.py`, `tests/store/test_backup.py`.
