# Staggered advance notices exceeded the quota

- **Found by** an independent test of recent fixes.
- **Symptom.** A user with a quota of 2 nodes killed the tasks of 8 at once.
- **Cause.** [An earlier fix](advance-notice-forbids-reserved-request.md) counted a request only from its start, but the planner sets separate nodes aside for each at once.
- **Fix.** A new advance notice also counts together with all that wait for their start.
- **Cost.** As in 0.4.0, advance notices that never overlap share one quota. A present request that ends before they start still has its own, so up to twice the quota can be held or set aside.
- **Tests.** `tests/reproductions/scheduler/staggered_requests_exceed_quota.py`, `tests/scheduler/test_quota_periods.py`.
