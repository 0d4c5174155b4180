# `node drain` broke a reservation without a trace

- **Found by** reading, and then shown on the scheduler's state machine.
- **Cause.** A reservation was checked only when it was made.
- **Fix.** A drain records a `reservation_short` event for each reservation that then lacks nodes. The drain is not refused: an
  administrator must be able to take a broken node out of service. The command's own output does not show the event.
- **Cost.** One booking of all reservations for each drain.
- **Test.** `tests/scheduler/test_scarce_reservations.py`.
