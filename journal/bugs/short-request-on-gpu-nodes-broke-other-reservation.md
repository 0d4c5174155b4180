# A short request on idle GPU nodes broke another user's reservation

- **Found by** an independent test of the scheduler's fixes. It was a regression of the
  [fix that books a reservation on the same nodes](reserved-request-refused-before-gpu-reservation.md).
- **Symptom.** With two plain reservations and a later GPU reservation, the second user's request was refused inside its reservation.
  The first user's extension inside its reservation was rejected too.
- **Cause.** To give the first request idle GPU nodes, `keep_idle_nodes` moved the shorter reservation to the plain nodes. These were the
  only ones on which the longer reservation could last, so it took them back from the end of that request.
- **Fix.** The move is reversed if it leaves fewer nodes free until the end of the request's own reservations (`count_lasting_nodes`).
- **Result.** With the [fix of the booking order](second-gpu-reservation-refused.md), in 8,039 random scenarios without a fault, no request
  inside its reservation was refused, instead of 83. In 1,441 with a silent node and no headroom, 665 were refused instead of 675, partly
  different ones.
- **Cost.** Such a request kills tasks on plain nodes although GPU nodes are idle.
- **Tests.** `test_request_takes_idle_gpu_nodes_only_if_its_reservation_can_last_on_them` and
  `test_extension_inside_its_reservation_is_granted_before_a_gpu_reservation` in `tests/scheduler/test_scarce_reservations.py`, and
  `tests/reproductions/scheduler/short_request_on_gpu_node_breaks_other_reservation.py`.
