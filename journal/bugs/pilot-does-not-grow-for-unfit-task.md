# A pilot did not grow for a task that fitted none of its nodes

- **Found by** an independent test of the core.
- **Symptom.** A driver's GPU subtask stayed queued beside a free GPU node. With `refuses_oversized_tasks = false`, any such task did.
- **Cause.** The demand added fractions of nodes as if every task could use every node. Without the cluster's node sizes, it omitted such tasks.
- **Fix.** While no present node [has room](pilot-does-not-grow-beside-partly-used-nodes.md) for a waiting task, the demand is the present nodes plus those that the waiting tasks fill. Without node sizes, each task counts as one node. The scheduler then offers only nodes that fit.
- **Cost.** Without node sizes, a pilot may take more large nodes than its tasks fill, up to `max_nodes`. While smaller tasks wait too, tasks of an unknown node size [do not count](oversized-tasks-inflate-growth.md).
- **Tests.** `tests/reproductions/tasks/pilot_does_not_grow_for_unfit_task.py` and `pilot_without_size_check_never_grows.py`, `tests/pilot/test_node_sizes.py`.
