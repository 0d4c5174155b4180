# A backup whose archive copy failed replaced the previous backup

**Found by.** An independent test.

**Symptom.** With `archive_directory` unmounted, `store backup FILE` failed, but had replaced a complete `FILE` with a snapshot
whose archived files `FILE.archive` may lack.

**Cause.** `create_site_backup` checked the copy's errors after the rename.

**Fix.** It checks them before the rename, and keeps an existing `FILE`. A new name still gets the snapshot and the error,
because a site that has lost its archive needs backups of its store too.

**Cost.** While the copy fails, repeated backups to one name save no newer snapshot.

**Test.** `tests/store/test_backup_replacement.py`.
