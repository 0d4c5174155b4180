# A request on its user's GPU reservation broke another user's reservation

- **Found by** an independent test of the scheduler's fixes: a request inside its reservation was refused with 0 of 2 nodes.
- **Cause.** The [fallback to scarcer reservations](request-across-shifts-takes-gpu-reservation.md) applied only to a pending
  request. Once that ran, its user's GPU reservation was booked again in full, on nodes that others needed. The same mistake
  displaced an admitted request with a later start, and rejected the request's own extension.
- **Fix.** That user's reservations are booked last. If an admitted request no longer fits, running requests that outlast their
  reservation count against the scarcer ones, and so does such a request when it is extended. Always counting them was rejected:
  a request on unreserved GPU nodes would reduce the GPU reservation again.
- **Cost.** While such a request runs, the loss of a node reduces its user's reservations before those of others.
- **Tests.** `tests/reproductions/scheduler/outlasting_request_breaks_other_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
