# Restored tasks stayed `running` and never started

- **Found by** an independent test of the operator's tools.
- **Cause.** The agent took a `Launch` for the duplicate of a spooled outcome from before the restore.
- **Fix.** The agent ignores an outcome of an earlier generation when it checks a `Launch`, and the pilot confirms such outcomes before it launches on that node.
- **Tests.** `tests/reproductions/operations/restore_leaves_tasks_stuck.py`, `tests/pilot/test_restore.py`.
