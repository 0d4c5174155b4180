# `usage` reported -0.003 node-seconds

**Found by.** An independent test of the operator's tools.

**Symptom.** One of 40 consecutive intervals had -0.003 node-seconds of jobs.

**Cause.** An interval's usage is the difference of two replays of the event log. Each read the offset between the wall clock
and cluster time anew, so they could round one event's time to different milliseconds. With injected jitter, a test gave an
ended run of 3 nodes 0.003 node-seconds; the original run was not repeated.

**Fix.** Both replays use one offset. The rounding can still differ if a segment is sealed between them, which was not seen.

**Test.** `test_clock_jitter_gives_an_ended_run_no_usage` in `tests/scheduler/test_usage.py`.
