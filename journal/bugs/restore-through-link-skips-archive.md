# A restore through a symbolic link skipped the archive

- **Found by** an independent test of the operator's tools.
- **Symptom.** The restore of `latest.db` succeeded, and a deleted pilot's results were unreadable.
- **Cause.** It looked for `FILE.archive` only beside the link.
- **Fix.** It also looks beside the link's target.
- **Open.** A backup that is moved without its `FILE.archive` is still restored silently, because it looks like one of release 0.4.0. A refusal of every such file would also refuse those, and backups whose archive is intact. An exact check would have to decode every queue's snapshot in the restore, and was not built.
- **Tests.** `tests/reproductions/operations/restore_through_link_skips_archive.py`, `tests/store/test_backup.py`.
