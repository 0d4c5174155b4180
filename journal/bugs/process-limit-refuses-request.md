# A pilot at the process limit got a request refused, as if for a hung mount

**Found by** an independent test of the supervisor. The tasks of an unprivileged agent had reached `RLIMIT_NPROC`.

**Cause.** The lookup needed a new thread and a process for the loader. A failure to create either ended without an answer, and the timer then blamed a mount.

**Fix.** The lookup starts no process, and makes do with its present threads if it gets no other. If the lookup process dies or cannot be started, the answer says so at once, and rejects nothing. There is no cost.

**Test.** `tests/agent/test_program_queries.py::test_lookups_are_answered_at_the_process_limit`, and `test_failure_of_the_lookup_process_is_reported_as_such` there.
