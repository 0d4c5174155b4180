# The search for idle nodes took an admitted request's booked nodes

- **Found by** an independent test of the scheduler's fixes: a request inside its reservation was refused. 0.4.0 grants it.
- **Cause.** `keep_idle_nodes` moved a part of another reservation onto the nodes that the request was booked on, and freed none.
- **Fix.** `_create_selector` undoes these moves if the booking no longer fits.
- **Cost.** One more count of quotas per admitted request and plan, if there are reservations.
- **Tests.** `tests/reproductions/scheduler/reserved_request_refused_beside_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
