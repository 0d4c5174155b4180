# A restore does not bring back a purged task's output file

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a purge and a restore, `show` and `wait` report a plain success, but `logs` fails for a stream above 4 KiB.
- **Cause.** A backup does not copy `output_directory`.
- **Partial fix.** `show` and `explain` open the output files of a finished task from before the restore, and report an error in `reason`. A hung file system delays them by 1 s.
- **Open.** `wait` and `list` still report a plain success. They would have to read every restored result page and look up every file, and a hung mount would block them. They would also count the files that a function's client has deleted after reading them, because no record marks those. This was not built.
- **Rejected.** A copy would give each backup the size of all users' output. A purge that keeps the files, or hard links to them, frees no space.
- **Tests.** `tests/reproductions/operations/restore_lacks_purged_output.py`, which is expected to fail, and `tests/pilot/test_restored_output.py`.
