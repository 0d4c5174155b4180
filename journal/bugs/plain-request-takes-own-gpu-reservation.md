# A request for plain nodes took the nodes of its user's GPU reservation

- **Found by** an independent test of the scheduler: the GPU request that followed was refused with 0 of 3 nodes.
- **Cause.** Each request could use, and counted against, all reservations of its user.
- **Fix.** A request that one reservation guarantees uses only that one and broader ones. Any other can still use them all.
- **Failed attempt.** At first a request that no reservation guarantees was charged to none, so a later one was refused beside an idle
  reserved node (an independent test, `request_refused_beside_own_reservation.py`). It is now charged to all.
- **Cost.** Such a request kills tasks although reserved GPU nodes are idle.
- **Tests.** `tests/reproductions/scheduler/plain_request_takes_own_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
