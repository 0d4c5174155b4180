# The log of a silent job that had timed out was an error

**Found by.** An independent test of recent fixes.

**Symptom.** `job logs` said that the logs were deleted, for a job that had reached its walltime without output.

**Cause.** [The check for deleted logs](deleted-log-reads-as-empty.md) expected a file, which the agent creates only for output
or in a sync. It skips that sync at a walltime's end.

**Fix.** The missing log of a rank that has timed out reads as empty until `run_log_retention_s` has passed.

**Open.** So does one that somebody has deleted before then. Reporting that was the failed attempt, as the scheduler does not
know whether a rank has printed anything.

**Tests.** `tests/reproductions/runs/logs_of_silent_timed_out_job_fail.py`, and `tests/scheduler/test_log_retention.py`, whose
case for the open part is expected to fail.

**Open.** A second test found the same for a cancelled job that had outlasted its notice:
`tests/reproductions/runs/logs_of_silent_cancelled_job_fail.py` is expected to fail. Reading every killed rank's missing log as empty passed
it, but made a deleted log read as empty again (`test_deleted_log_of_a_cancelled_job_is_an_error`), which is worse than the error.
