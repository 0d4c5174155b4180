# A purge makes Snakemake apply an update twice

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** With `--retries`, Snakemake applies an update twice if its task is purged before the result is read.

**Cause.** A missing backup counts as a completed restore. Release 0.4.0 loses the old rows instead.

**Fix.** After any error of a task, the submitter compares each output that existed with the checksum that the task
recorded, and ends the workflow if it differs; see `snakemake-next-run-updates-partial-new-output.md`.

**Cost.** The workflow fails although the purged task succeeded.

**Test.** `tests/reproductions/clients/snakemake_purge_applies_update_twice.py`.
