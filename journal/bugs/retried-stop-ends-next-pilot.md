# The retry of a call to the scheduler undid later calls

**Found by** an independent test of the SDK. One `stop_pilot` stopped two pilots, and `delete_reservation` raised `NotFoundError` after it had deleted. The same held for a drain, a resumption, a resize, an extension, the creation of a reservation and the deletion of a pilot.

**Cause.** Retries were ordered, but the scheduler did not remember which calls had taken effect.

**Fix.** Each of these calls commits a `CallRecord` with its change, and a retry looks it up before any validation. That of a pilot's deletion names the queue, so it spares a later pilot of that name.

**Cost.** Up to 10,000 small keys under `calls/`, which a leader reads at its first call with a `call_id`. They are outside the ledger's prefix, so that a scheduler of 0.4.0 still leads during an upgrade; it ignores them.

**Tests.** `clients/retried_stop_ends_next_pilot`, `faults/retried_reservation_deletion_not_found` and `tests/api/test_retried_calls.py`.
