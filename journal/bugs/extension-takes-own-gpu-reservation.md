# An extension took its user's later GPU reservation

- **Found by** an independent test of the scheduler's fixes: the extension succeeded, and a request inside that reservation was refused.
- **Cause.** `check_extension` opened the scarcer reservations to every request that outlasts its own.
- **Fix.** It does so only if the request already overlaps one of them, in time and in nodes.
- **Follow-up.** It could still be [extended into a second one](extension-takes-second-gpu-reservation.md).
- **Tests.** `tests/reproductions/scheduler/extension_takes_own_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
