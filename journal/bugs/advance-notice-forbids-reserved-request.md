# An advance notice used the quota long before its start

- **Found by:** An independent test of the core.
- **Symptom:** With a reservation of 4 nodes and a request for 4 announced for an hour later, a request for one minute now was `forbidden`.
- **Cause:** The quota counted every open request, whenever it would run.
- **Fix:** A request counts from its earliest start until its latest end, restarts included. A new request is checked at its own start and at each other start in its period, and an extension at each start that it newly overlaps.
- **Cost:** A user can announce any number of requests that do not overlap. A restart that an outage delays beyond its computed period can exceed the quota.
- **Tests:** `tests/reproductions/scheduler/advance_notice_forbids_reserved_request.py`, `tests/scheduler/test_quota_periods.py`.
