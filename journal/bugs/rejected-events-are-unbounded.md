# Repeated forbidden requests could fill the event log

**Found by** a reader of the code, and shown on the scheduler's core: 100 calls in 10 s stored 100 events.

**Cause.** Each request above a quota or a limit stored a `rejected` event, and nothing paces urgent calls.

**Fix.** A leader records at most 10 such events for each user in any minute.

**Cost.** Further calls leave no event. Their callers still get the error.

**Test.** `test_rejected_events_are_limited_for_each_user` in `tests/scheduler/test_rejected_requests.py`.
