# Usage charged a notice period at its end

- **Found by** an independent test of recent fixes.
- **Symptom.** One node had 15 node-seconds in 4 s, and none inside the notice.
- **Cause.** The replay up to an interval's bound ignored the `emptied` events after it.
- **Fix.** It applies those of the next 15 minutes up to the bound, except on nodes that were granted again.
- **Cost.** A query reads 15 minutes of events beyond each bound. A notice that ends later than that, or has not ended, is still charged to a later interval.
- **Tests.** `tests/reproductions/operations/usage_misdates_notice_period.py`, `tests/scheduler/test_event_log.py`.
