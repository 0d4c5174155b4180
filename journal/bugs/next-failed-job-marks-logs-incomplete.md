# The next failed job marked whole logs as incomplete

**Found by.** An independent test of recent fixes.

**Symptom.** Each fsync took 2 s, and two coupled jobs failed on the same nodes, one after the other. The ranks of the first kept the
note that their copy was in progress.

**Cause.** A report had only the latest [revoked log](failed-world-does-not-wait-for-logs.md), and the ledger one waiting run
for each node.

**Fix.** A report has the revoked logs of the 12 s before the latest one too, and several runs can wait for one node.

**Test.** `tests/reproductions/scheduler/next_failed_job_marks_logs_incomplete.py`.
