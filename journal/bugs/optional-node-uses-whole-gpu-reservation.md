# One optional node opens a whole GPU reservation (open)

- **Found by** an independent test of the scheduler's fixes: a plain request took all 3 reserved GPU nodes, and its user's GPU request was refused.
- **Cause.** `_enlarge_booking` calls `allow_all_reservations`, which applies to all of the request's nodes. Idle ones are then preferred.
- **Not fixed, and no fix was tried.** It needs a reservation that is lifted in part. Removing the call would bring back
  [requests that get only their minimum](outlasting-request-gets-only-min-nodes.md).
- **Test.** `tests/reproductions/scheduler/optional_node_uses_whole_gpu_reservation.py`.
