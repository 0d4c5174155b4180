# The order of bookings refuses a reserved request, or kills beside idle nodes

**Found by.** An independent test of the fix for [a second GPU reservation](second-gpu-reservation-refused.md) (`05dabc99`).

**Symptom.** With four users' reservations on 3 nodes, one of them of GPUs, a request inside its own was refused. In another case a request for
60 s killed two tasks while GPU nodes that were reserved from an hour later stayed idle. Neither happens at `0063adee`.

**Cause.** Reservations are booked one after another, and the one that ends last comes first, so an earlier one may have to change its nodes
midway. A request keeps to the nodes on which its whole reservation can last.

**Fix.** **Open.** Booking the reservations that have begun first refused 20 reservations in 3,615 scenarios that are accepted now. The change
stays, because the former bugs were more frequent: in 3,708 scenarios, 34 refusals inside a reservation at `0063adee` are grants now, and none the reverse.

**Tests.** Expected to fail, in `tests/reproductions/scheduler/`: `reserved_request_is_refused_before_later_reservation.py` and
`reserved_request_kills_beside_idle_gpu_nodes.py`.
