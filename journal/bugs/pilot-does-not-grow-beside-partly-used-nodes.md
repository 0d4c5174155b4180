# A pilot did not grow for a task for which its partly used nodes had no room

- **Found by** an independent test of the core, by reading, and then reproduced.
- **Symptom.** Each of two nodes ran one long 1-slot task. A whole-node task stayed queued beside a free node, below `max_nodes`.
- **Cause.** The demand added fractions of nodes, as if running tasks could be moved together. It made an exception only for a task that fitted no present node even when that was empty.
- **Fix.** While no present node has room for any waiting task, the demand is the present nodes plus those that the waiting tasks fill.
- **Cost.** While tasks wait, the pilot reads its nodes once more per renewal, so the demand rises up to 1 s late. A fragmented pilot takes nodes that it formerly left free, up to `max_nodes`.
- **Tests.** `tests/reproductions/tasks/pilot_does_not_grow_beside_partly_used_nodes.py`, `tests/pilot/test_unfit_nodes.py`.
