# Snakemake restores an incomplete backup

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** If the disk fills while Snakemake backs up an `update()` output, the incomplete backup replaces the output.

**Cause.** `_restore_output` restores any backup that it finds. Release 0.4.0 has the bug too.

**Fix.** Snakemake restores a backup that a failed task has left only if it has the checksum that the task recorded, and
did not exist at submission. Otherwise the workflow ends and the output stays as it is, as with the local executor. A
first version never restored in the submitter, which broke failed local rules and `--retries` after a kill for lack of
memory.

**Cost.** The submitter reads the backup once more. The user must restore an output that is a link.

**Test.** `tests/reproductions/clients/snakemake_restores_incomplete_backup.py`,
`tests/peers/test_snakemake.py`.
