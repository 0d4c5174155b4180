# One user's hung mount got every user's requests refused

**Found by** an independent test of the leader. After 300 requests with a working directory on a hung mount, another user's requests for `true` were refused on idle nodes.

**Cause.** Each hung lookup keeps a thread, and the limit of 256 threads was shared by all users.

**Fix.** The limit applies to each user. An agent can therefore hold 256 blocked threads for each user of a hung mount, and such a user's other requests still wait for the mount.

**Test.** `tests/agent/test_program_queries.py::test_hung_lookups_of_one_user_leave_threads_for_another`.
