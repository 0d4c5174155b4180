# A lookup finds another user's id

**Found by.** An independent test of the scheduler.

**Symptom.** `urgent show ID` said `forbidden`, or gave another user's outcome, for a request that was never recorded.

**Cause.** The lookup fell back to other users' runs for every role.

**Fix.** For the roles `user` and `urgent`, an id means the caller's own run, and `ID@USER` of another user is forbidden
before any lookup.

**Tests.** `tests/reproductions/scheduler/show_finds_other_users_id.py`.
