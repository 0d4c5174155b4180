# One user fills the store and blocks all submissions

**Found by.** The expected failure in `tests/cluster/test_store_quota.py`.

**Symptom.** With `store_quota_mb = 16`, one user's queued jobs reached 60% of the quota, and another user's job was refused.

**Cause.** One limit applied to all submissions.

**Fix.** The space between 50% and 60% is reserved for users whose open jobs, and pilots whose resident tasks, take at
most 1% of the quota.

**Failed attempt.** With the store's usage alone, a flood of jobs passed 60% in two of three runs, because that reading
lags. The user's own size, which is current, now counts too.

**Second fix.** Each new pilot had its own 1%, and its first submission did not count. A lease's renewal now carries the
number of the user's pilots, which divides the share, and the new submission counts. The k-th pilot gets at most 1% / k, so
100 pilots get 5.2% together. An exact sum would need every pilot's size in the ledger.

**Cost.** A large user has 50% of the quota instead of 60%. Above 50%, ended pilots reduce their user's share until they are
deleted. One field in `LeaseRenewed`.

**Observation.** With a quota of 16 MB, one of 16 runs with many pilots was refused at a reading of 85%. In nine traced runs the usage
ended at 51% to 53%, and one had a single reading of 69% before 51%. The likely cause is that etcd briefly counts both copies of a
rewritten page with large values. The test of many pilots therefore repeats the other user's submission. Without the fix the usage
stays above 60%.

**Open.** Without `archive_directory`, finished tasks and their results stay in the store, and count against no share. A check of
submissions cannot bound them, because one small submission can have millions of results. A pause of a large pilot's launches at 50%
would, but it idles that pilot's nodes until a purge, and was not built.

**Third fix.** One submission of 70% of a small quota was accepted at a reading of 1%, and a flood of results ran for 0.5 s on an old
reading. A pilot now adds the new submission, its uncommitted ones and its writes of the last second to the reading, and decides about
launches after each commit. Several pilots [reserve their space](several-pilots-overshoot-quota.md).

**Tests.** `tests/cluster/test_store_quota.py`, in which the case without an archive is an expected failure.
