# An early send time lifts the quota

**Found by.** An independent test of the operator's tools.

**Symptom.** A request with an old `sent_cluster_time_s` and an equal `start_after_s` got the quota of a future
reservation at once.

**Cause.** The quota counted `start_after_s` from the present, and the planner from the send time.

**Fix.** Both count from the send time.

**Tests.** `tests/reproductions/access/early_send_time_lifts_quota.py`.
