# A request that outlasted its reservation got only its `min_nodes`

- **Found by** an independent test of the scheduler's fixes: it got 1 of 3 nodes, and all 3 without `min_nodes`.
- **Cause.** The [fallback to scarcer reservations](request-across-shifts-takes-gpu-reservation.md) applied only to the minimum.
- **Fix.** It also applies if optional nodes are missing.
- **Cost.** Optional nodes can use up the user's own GPU reservation.
- **Tests.** `tests/reproductions/scheduler/outlasting_request_gets_only_min_nodes.py`, `tests/scheduler/test_scarce_reservations.py`.
