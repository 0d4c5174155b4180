# After a restore, a resubmitted task fails on its own result

**Found by.** An independent test of the operator's tools.

**Symptom.** The copy failed with "result_directory already has 1".

**Cause.** Whether a result may be from before the restore was decided by the copy's id, but a copy publishes under its
original's.

**Fix.** The original's id decides.

**Cost.** None.

**Tests.** `tests/reproductions/operations/restore_fails_resubmitted_task.py`.
