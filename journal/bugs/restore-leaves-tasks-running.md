# A task survived a restore, and a new task got its result

- **Found by** an independent test of the operator's tools.
- **Cause.** The restored ledger kept the backup's grants, and the queue reused the id.
- **Fix.** A new leader ends every grant of an earlier generation. A queue with unfinished tasks admits none for one node lease, because a node that is cut off runs on. That delay is the cost.
- **Tests.** `tests/reproductions/operations/restore_leaves_tasks_running.py`, `tests/scheduler/test_restored_ledger.py`.
