# 600 tasks with monitors got a request refused

**Found by.** An independent test of the supervisor.

**Symptom.** The supervisor outlasted its close timeout, and a request with a deadline of 2 s was refused.

**Cause.** The close listed all orphans of the node twice for each attempt that waited for its leftovers.

**Fix.** It first examines the processes that the attempt's latest check has found. Only if none of them runs does it list again.
The request now takes 0.5 s.

**Cost.** None.

**Tests.** `test_close_lists_no_orphans_for_a_wait_whose_processes_are_known` in `tests/agent/test_leftovers.py`.
