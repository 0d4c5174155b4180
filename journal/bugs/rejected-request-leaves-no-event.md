# A request above its user's quota left no trace

- **Found by** an independent test of the dashboard.
- **Cause.** The limits were checked before anything was recorded.
- **Fix.** A `rejected` event has the id, the user and the reason. The call is still an error and creates no request: a stored refusal would be the answer to every retry of that id, also after the quota was free again.
- **Cost.** One event for each such call, [up to a limit](rejected-events-are-unbounded.md).
- **Test.** `tests/scheduler/test_rejected_requests.py`.
