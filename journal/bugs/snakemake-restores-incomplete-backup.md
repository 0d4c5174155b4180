# Snakemake restores an incomplete backup

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** If the disk fills while Snakemake backs up an `update()` output, the incomplete backup replaces the output.

**Cause.** `_restore_output` restores any backup that it finds. Release 0.4.0 has the bug too.

**Fix.** None was tried, for lack of time; it is open. The submitter should never copy from a backup, and should fail if
a task has left one.

**Cost.** None.

**Test.** `tests/reproductions/clients/snakemake_restores_incomplete_backup.py`.
