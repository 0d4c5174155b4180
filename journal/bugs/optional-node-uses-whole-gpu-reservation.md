# One optional node opened a whole GPU reservation

- **Found by** an independent test of the scheduler's fixes: a plain request took all 3 reserved GPU nodes, and its user's GPU request was refused.
- **Cause.** `allow_all_reservations` applied to all of the request's nodes, and idle ones were then preferred. A request without
  optional nodes did the same.
- **Fix.** In the pools of the scarcer reservations, the request selects only as many nodes as it was booked on, plus substitutes
  for late ones. Its booking takes the least contended pools first.
- **Cost.** It kills tasks on plain nodes although reserved GPU nodes are idle.
- **Tests.** `tests/reproductions/scheduler/optional_node_uses_whole_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
