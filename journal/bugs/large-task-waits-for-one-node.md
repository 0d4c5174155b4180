# A whole-node task of priority 100 waited behind a long task

- **Found by** an independent test of tasks. Hundreds of tasks of priority 0 started meanwhile.
- **Cause.** The first node with a free slot was reserved for the task, whatever ran there.
- **Fix.** Another node is reserved too if it is predicted to have room in less than half the time. A task without a prediction is assumed to run as long again, and an overdue one to double its excess.
- **Rejected.** Moving the reservation: with wrong predictions it could move for ever.
- **Cost.** The free slots of each reserved node idle until the large task starts.
- **Tests.** `tests/reproductions/tasks/priority_task_waits_for_one_node.py` and `tests/pilot/test_blocked_tasks.py`.
