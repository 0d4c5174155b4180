# A backup that was moved without its archive was restored silently

- **Found by** an independent test of the operator's tools.
- **Symptom.** The restore succeeded, and a deleted pilot's results were unreadable.
- **Cause.** A missing `FILE.archive` was ignored, because release 0.4.0 wrote none.
- **Fix.** Without that copy, the restore decodes each queue's snapshot, and refuses if `archive_directory` lacks one of its files. An empty `FILE.archive` accepts the loss.
- **Rejected.** A refusal of every backup without a copy would include those of 0.4.0 and those whose archive is intact.
- **Cost.** Such a restore reads the queues' keys, and needs the mount if they refer to a file.
- **Not checked.** Archived events, a data directory as the source, and a backup of 0.4.0 whose `archive_directory` looks unmounted, because that release needed no mount there.
- **Tests.** `tests/reproductions/operations/restore_accepts_backup_without_archive.py`, `tests/store/test_backup.py`. The former expected failure used a file that no queue referred to, so it now stores a real snapshot.
