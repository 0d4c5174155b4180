# A backup inside the archive copied itself

- **Found by** an independent test of the operator's tools.
- **Symptom.** A backup below `archive_directory` wrote nested copies until the path was too long, and failed.
- **Cause.** The copy descended into its own destination.
- **Fix.** It leaves out each `FILE.archive` and its `FILE`. The test then found the snapshot's temporary file in the copy, so that directory's name now starts with a dot.
- **Tests.** `tests/reproductions/operations/backup_in_archive_copies_itself.py`, `tests/store/test_backup.py`.
