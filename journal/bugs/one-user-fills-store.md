# One user fills the store and blocks all submissions

**Found by.** The expected failure in `tests/cluster/test_store_quota.py`.

**Symptom.** With `store_quota_mb = 16`, one user's queued jobs reached 60% of the quota, and another user's job was refused.

**Cause.** One limit applied to all submissions.

**Fix.** The space between 50% and 60% is reserved for users whose open jobs, and pilots whose resident tasks, take at
most 1% of the quota.

**Failed attempt.** With the store's usage alone, a flood of jobs passed 60% in two of three runs, because that reading
lags. The user's own size, which is current, now counts too.

**Cost.** A large user has 50% of the quota instead of 60%.

**Open.** Nothing adds up a user's pilots, or counts the finished tasks that stay in a store without `archive_directory`.
Either can still fill the reserve, and so can a flood into a small quota that others have partly used.

**Tests.** `tests/cluster/test_store_quota.py`, in which the case with many pilots is an expected failure.
