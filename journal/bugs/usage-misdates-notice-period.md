# Usage charged a notice period at its end

- **Found by** an independent test of recent fixes.
- **Symptom.** One node had 15 node-seconds in 4 s, and none inside the notice.
- **Cause.** The replay up to an interval's bound ignored the `emptied` events after it.
- **Fix.** It applies those of the next 15 minutes up to the bound, except on nodes that were granted again. It reads further if a pilot with a longer notice has just lost a node.
- **Cost.** A query reads at least 15 minutes of events beyond each bound. A notice that has not ended is not charged yet. A longer notice of a deleted pilot is still charged to a later interval, because only the pilot's record has its length.
- **Tests.** `tests/reproductions/operations/usage_misdates_notice_period.py`, `tests/scheduler/test_event_log.py`.
