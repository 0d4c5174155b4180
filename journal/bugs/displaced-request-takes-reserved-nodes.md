# A displaced request took another user's reserved GPU nodes

- **Found by** an independent test of the scheduler's fixes: a request inside the GPU reservation was then refused. 0.4.0 fails even the control run.
- **Cause.** Whether a request that outlasts its plain reservation counts against scarcer ones was a flag, which each plan guessed
  again. If an admitted request no longer fitted, whatever had displaced it, all GPU nodes of such runs counted.
- **Fix.** At the grant, the planner counts the nodes that the scarcer reservations lack, and stores that as `scarce_node_count`.
  No later plan counts more against them. [The optional node](optional-node-uses-whole-gpu-reservation.md) had the same cause.
- **Cost.** `UrgentRecord` has one more optional field, which older releases ignore. A run without it counts as before, and so does
  one that is extended on a scarcer reservation.
- **Tests.** `tests/reproductions/scheduler/displaced_request_takes_reserved_nodes.py`, `tests/scheduler/test_scarce_reservations.py`.
