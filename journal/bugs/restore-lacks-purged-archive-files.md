# A purge deleted archive files that an older backup needed

- **Found by** a reading of the code, and then reproduced on 0.4.0: a restored task's result could not be read.
- **Cause.** A backup contained only the store.
- **Fix.** `store backup FILE` copies the archive to `FILE.archive`, before the snapshot and again once its content is fixed. A restore puts missing files back. A file that is both created and purged between those two listings would still be missed.
- **Cost.** The copy's time and space. A backup on a machine that cannot read the archive writes `FILE` and exits with 1.
- **Tests.** `tests/reproductions/operations/restore_lacks_purged_archive_files.py`, `tests/store/test_backup.py`.
