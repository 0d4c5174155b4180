# Tasks that ended during a restore stayed `running`

- **Found by** an independent test of tasks.
- **Cause.** The agent took a `Launch` for the duplicate of an unconfirmed outcome from before the restore.
- **Fix.** The agent ignores an outcome of an earlier generation when it checks a `Launch`, and the pilot confirms such outcomes before it launches on that node.
- **Tests.** `tests/reproductions/tasks/restore_leaves_task_running_forever.py`, `tests/pilot/test_restore.py`.
