# The leader resigns for a follower that is unreachable too

**Found by.** The release suite, in `test_service_returns_under_a_gray_fault[one_reachable_replica]`, once.

**Symptom.** The ports of the leader and of one follower were dropped together. The leader resigned for that follower, which resigned 0.15 s later.
All 30 requests were granted, but the test allows one resignation.

**Cause.** Read from the code, and not traced in that run: with a waiting client, `_has_broken_path` skips the confirmation, and accepts a rival for
which no failed call has been reported yet.

**Fix.** Open, and none was tried. Waiting for a new call to the rival would delay each such failover by that call.

**Test.** `test_leader_resigns_for_no_replica_that_nobody_has_called_since_the_fault`, an expected failure.
