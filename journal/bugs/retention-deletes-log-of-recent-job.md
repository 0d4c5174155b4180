# The retention deleted the log of a job that had just ended

**Found by** an independent test of the operator's tools. A log could go too early by the job's whole run time.

**Cause.** Once a run's record had left the ledger, its last write stood for its end.

**Fix.** Each pass of the retention sets the modification time of every open run's directory to the time of the next pass.

**Cost.** Logs can stay one pass longer, which is an hour. A run that no pass saw while it was open can still lose its log early by its run time, which is then below the time between two passes.

**Tests.** `tests/reproductions/operations/retention_deletes_log_of_recent_job.py`.
