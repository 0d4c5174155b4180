# A restore does not bring back a purged task's output file

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a purge and a restore, `show` and `wait` report a plain success, but `logs` fails for a stream above 4 KiB.
- **Cause.** A backup does not copy `output_directory`.
- **Open.** No fix was built. Three were considered. A copy would give each backup the size of all users' output. A check of every result's file after a restore takes millions of lookups, and a missing mount would mark them all as lost. A purge that keeps the files frees no space.
- **Tests.** `tests/reproductions/operations/restore_lacks_purged_output.py`.
