# One task's orphans withheld the results of all others

**Found by.** An independent test of the supervisor.

**Symptom.** While a task detached 1,000 short-lived processes a second, a `true` on the same node stayed `running` for 20 s.

**Cause.** An attempt ends only once none of its processes remains. The kernel's list of the init's children skips entries when
earlier ones exit, so only a listing without any exit was accepted.

**Fix.** After five such listings the supervisor sweeps all pids. The directory of /proc skips no process that exists throughout,
and the pids that were allocated meanwhile are then probed in order until none is new. So each process that exists at the end has
been seen, or its parent has. The `true` now takes 0.1 s.

**Cost.** Under such a load, each end of an attempt reads the node's whole process table. Where the supervisor cannot mount its
own /proc, it still repeats the listings.

**What failed.** The union of several listings was rejected, because it only makes a miss improbable, and a miss is a success
without its background work.

**Tests.** `test_orphans_that_exit_during_each_listing_withhold_no_outcome_and_hide_no_leftover` in
`tests/agent/test_leftovers.py`.
