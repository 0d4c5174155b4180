# After a restore, a job overwrites its earlier log

**Found by.** An independent test of the operator's tools.

**Symptom.** A job that was queued in the backup ran again, and truncated the log of its first run.

**Cause.** The log directory was named by the generation of the submission.

**Fix.** A start in a later generation records that generation, which names the directory of that start.

**Cost.** One field in a run's record.

**Tests.** `tests/reproductions/operations/restore_overwrites_log_of_queued_job.py`.
