# A purge makes Snakemake apply an update twice

**Found by.** An independent attempt to break the fixes of Snakemake's `update()` outputs.

**Symptom.** With `--retries`, Snakemake applies an update twice if its task is purged before the result is read.

**Cause.** A missing backup counts as a completed restore. Release 0.4.0 loses the old rows instead.

**Fix.** None was tried, for lack of time; it is open. `_require_repeatable_job` should also fail for a purged task.

**Cost.** None.

**Test.** `tests/reproductions/clients/snakemake_purge_applies_update_twice.py`.
