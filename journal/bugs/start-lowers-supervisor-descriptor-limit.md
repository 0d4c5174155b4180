# A start lowers the supervisor's descriptor limit

**Found by.** An independent test of the supervisor.

**Symptom.** With 300 tasks on a node, one start on a hung file system stopped all results and time limits. One urgent command in ten lacked its
supplementary groups while the former owner was starting hundreds of tasks.

**Cause.** The supervisor took the command's `RLIMIT_NOFILE` until it had found the child, and could open no file meanwhile. The inherited limits hid
the bug from a submitter with a high limit, and let one with a limit of 64 cause it with 10 tasks.

**Fix.** The [child sets its own limits](../child-calls.md) and its umask. It also closes every descriptor, where it closed only those below 1,024
before glibc 2.34.

**Test.** `test_blocked_start_with_a_low_descriptor_limit_delays_no_other_task` in `tests/agent/test_starts.py`. The lost groups have no test of their
own: it checks that the limit stays.
