# Futures got the values of other calls after a restore

- **Found by** an independent test of the clients.
- **Cause.** Task ids and result cursors were issued again.
- **Fix.** A `Skipped` record, which 0.4.0 cannot read, skips 500,000,000 ids for each generation. Result cursors contain the generation, and an earlier one is refused.
- **Tests.** `tests/reproductions/clients/future_gets_other_calls_value_after_restore.py`, `tests/pilot/test_restore.py`.
