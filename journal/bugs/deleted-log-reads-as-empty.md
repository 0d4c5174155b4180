# An expired or deleted log read as empty

**Found by.** An independent test of the operator's tools.

**Symptom.** After `run_log_retention_s`, `job logs` of a cancelled job printed nothing and exited with 0.

**Cause.** A missing log was an error only for a rank that had exited, because a killed or lost rank may never have started.

**Fix.** It is an error too if the run has ended and its directory has no log. The message names the retention if that has
passed. One missing log among others still reads as empty for such a rank, so that `logs --all` reaches the other ranks.

**Cost.** The log of a run that was cancelled or lost before any rank wrote one is an error too.

**Test.** `test_deleted_log_of_a_cancelled_job_is_an_error` in `tests/scheduler/test_log_retention.py`.
