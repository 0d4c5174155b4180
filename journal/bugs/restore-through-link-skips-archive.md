# A restore through a symbolic link skipped the archive

- **Found by** an independent test of the operator's tools.
- **Symptom.** The restore of `latest.db` succeeded, and a deleted pilot's results were unreadable.
- **Cause.** It looked for `FILE.archive` only beside the link.
- **Fix.** It also looks beside the link's target.
- **Tests.** `tests/reproductions/operations/restore_through_link_skips_archive.py`, `tests/store/test_backup.py`.
