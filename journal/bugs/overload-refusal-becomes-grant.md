# A refusal for overload becomes a grant

**Found by.** An independent test of the leader, after a review. The case of a rolling upgrade was found by reading.

**Symptom.** A request was refused for overload. After 21,000 later refusals its retry was granted, and its command ran.

**Cause.** Only the latest 20,000 refusals were stored, for an hour. A leader of 0.5.0 reads none at all.

**Fix.** A deleted refusal leaves a digest of 8 bytes, and its retry gets `expired`. Each user has sorted pages of them, so that a flood
slows no other user's lookup. The leader refuses for overload only while that stays final. Otherwise it answers `unavailable`, which the SDK
retries: until every replica is known to read refusals, and while a user has over 500,000 digests that are all within an hour of their deadlines.

It costs up to 4 MB in the store for each flooding user, which a new leader reads before its first request. Beyond 500,000, the
oldest digests go an hour after their deadlines, when no delayed copy can start any more.

The review proposed to remember only the newest deleted send time. That stops a delayed copy, but not a user's retry, which has a new send time.

**Tests.** `tests/cluster/test_overload_refusals.py`; `test_retry_of_a_deleted_refusal_is_not_admitted` and
`test_overload_refuses_nothing_while_a_replica_may_read_no_refusals` in `tests/api/test_urgent_routes.py`.
