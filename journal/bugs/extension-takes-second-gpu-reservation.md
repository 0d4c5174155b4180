# A run on one GPU reservation was extended into a second

- **Found by** reading the [earlier fix](extension-takes-own-gpu-reservation.md), and then shown on the scheduler with model agents.
- **Cause.** One overlap opened all scarcer reservations of the user to the extension, such as every later shift of a series.
- **Fix.** It can use only those that it already overlaps, and none if it was granted no node of them.
- **Tests.** `tests/scheduler/test_scarce_reservations.py`.
