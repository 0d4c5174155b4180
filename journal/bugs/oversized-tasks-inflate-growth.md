# Tasks that fitted no node made a pilot reclaim nodes that it could not use

- **Found by** an independent test of the pilot. It was a regression of [this fix](pilot-does-not-grow-beside-partly-used-nodes.md).
- **Symptom.** With `refuses_oversized_tasks = false`, a pilot that needed one node reclaimed three, and three tasks of another pilot were killed.
- **Cause.** Each oversized task counted as one node, also while a small task waited, for which the scheduler supplies nodes of any size.
- **Fix.** Such tasks count only while no waiting task fits the capacity of a present node.
- **Cost.** With that setting, a larger node is requested only once the smaller tasks have started. The oversized tasks are still a backlog, so the reclaim for a later small task does not wait for `idle_release_s`.
- **Tests.** `tests/reproductions/tasks/oversized_tasks_inflate_growth.py`, `tests/pilot/test_node_sizes.py`.
