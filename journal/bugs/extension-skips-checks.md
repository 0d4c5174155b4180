# An extension skipped reservations and the urgent quota

- **Found by** reading, and then shown on the scheduler's state machine.
- **Cause.** Nothing is booked on a quarantined node, so its extension collided with no booking. A job's extension could use
  its user's reservations, as only urgent requests may. The quota was checked only when a request arrived.
- **Fix.** An extension is rejected if a reservation that its nodes suit lacks nodes during the added time. A job's extension
  leaves all reservations booked. An urgent request's is rejected while its user's running requests exceed the caller's quota.
- **Failed attempt.** At first pending requests counted too, so an advance notice for a later reservation forbade an unrelated
  extension (an independent test, `advance_notice_forbids_extension.py`).
- **Cost.** A request that only a reservation let exceed the quota cannot be extended after that reservation.
- **Test.** `tests/scheduler/test_scarce_reservations.py`.
