# Usage counted downtime as lost work

- **Found by** an independent test of recent fixes.
- **Symptom.** After a crash of the site, the scheduler returned 30 s before the rest, and 3 s of work counted as 31 s.
- **Cause.** [An earlier fix](usage-omits-work-lost-in-site-crash.md) subtracted only the period without a leader.
- **Fix.** The allocation states the period since the pilot last reported its tasks, or else since the previous term's last commit.
- **Cost.** Work that an attempt does in that period is not counted if the attempt is then lost. The report's time is not stored, so downtime before a second change of leader still counts.
- **Tests.** `tests/reproductions/operations/usage_counts_downtime_as_lost_work.py`, `tests/scheduler/test_pilot_lifetime.py`.
