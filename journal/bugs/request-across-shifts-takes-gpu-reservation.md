# A request that outlasted its plain reservation took the user's GPU reservation

- **Found by** an independent test of the core: the GPU request that followed was refused with 0 of 3 nodes.
- **Cause.** The [earlier fix](plain-request-takes-own-gpu-reservation.md) held only if one reservation lasted until the request's
  latest end.
- **Fix.** The broadest reservation for the request's start covers it. If it outlasts that one and cannot be admitted, as when
  another user's shift follows, it is tried again with all reservations of its user. Joining consecutive reservations was
  rejected, because the last shift would keep the bug.
- **Cost.** Such a request kills tasks although reserved GPU nodes are idle, and a plan tries twice to admit one that waits.
- **Tests.** `tests/reproductions/scheduler/request_across_shifts_takes_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
