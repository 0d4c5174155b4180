# A restore does not bring back a purged task's output file

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a purge and a restore, `show` and `wait` report a plain success, but `logs` fails for a stream above 4 KiB.
- **Cause.** A backup does not copy `output_directory`.
- **Fix.** `show` and `explain` open the output files of a finished task from before the restore, and report an error in `reason`. For `wait` and `list`, the first such call of each pilot process starts a scan, which compares the results from before the restore with one listing of the queue's output directory. It skips the stdout of functions, which their client deletes after reading it, and takes no missing mount for a loss.
- **Cost.** Each process of a restored pilot reads the result pages that name files once. `wait` and `list` get 503 during the first 5 s of that scan, which clients retry. A longer scan, as on a hung file system, continues in the background, and their answers lack what it has not found yet. A hung file system delays `show` by 1 s.
- **Rejected.** A copy would give each backup the size of all users' output. A purge that keeps the files, or hard links to them, frees no space.
- **Tests.** `tests/reproductions/operations/restore_lacks_purged_output.py`, `tests/pilot/test_restored_output.py`.
