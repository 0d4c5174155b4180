# A second GPU reservation was refused although it fitted

- **Found by** an independent test of the scheduler's fixes. It was a regression of the
  [fix that books a reservation on the same nodes](reserved-request-refused-before-gpu-reservation.md).
- **Symptom.** A later GPU reservation was refused if a short plain reservation had been made before a long one, and accepted in the other order.
- **Cause.** Reservations of equally scarce nodes were booked by age. The short one took the plain nodes, the long one got GPU nodes, and
  `make_room` cannot exchange two bookings.
- **Fix.** If the reservations of a plan, with the new one, have different constraints, the one that ends last is booked first among
  equally scarce ones. A first GPU reservation was refused in the same way.
- **Result.** In 9,480 random scenarios, the first difference was an accepted reservation in 649, and a refused one in none.
- **Cost.** In such a plan, if more nodes fail than the headroom covers, the reservation that ends first lacks them, instead of the newest.
- **Limit.** The booking is still greedy, and a new reservation is booked last, so one that fits only after an exchange can be refused.
- **Tests.** `test_*_gpu_reservation_is_accepted_after_a_short_and_a_long_plain_one` in `tests/scheduler/test_scarce_reservations.py`,
  and `tests/reproductions/scheduler/second_gpu_reservation_is_refused.py`.
