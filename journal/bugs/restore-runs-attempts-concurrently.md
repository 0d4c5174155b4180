# Two attempts of a task ran at once after a restore

- **Found by** an independent test of the operator's tools.
- **Cause.** The backup's grants stayed, and the log lacked the running attempt.
- **Fix.** A new leader ends every grant of an earlier generation. A queue with unfinished tasks admits none for one node lease, because a node that is cut off runs on. That delay is the cost.
- **Tests.** `tests/reproductions/operations/restore_runs_attempts_concurrently.py`, `tests/pilot/test_restore.py`.
