# Queued `--same-label` jobs stopped every leader

**Found by** an independent test of the scheduler, with 600 jobs, 30 reservations and 10 racks.

**Cause.** For each job and rack, the plan moved every reservation's booking and undid that, without a bound.

**Fix.** A shift adds no free node, so an entry is rejected first if the total is too small at some time of its interval. For the other cases, a plan counts the steps of its
shifts, and after `MAX_SHIFT_STEP_COUNT` backfills only entries that fit without one. A cache of failed shapes was not built, because distinct walltimes defeat it.

**Cost.** Deep in such a queue, an entry that needs a shift waits until it is nearer the head. No test reaches that bound.

**Tests.** `scheduler/same_label_jobs_stop_every_leader` and `test_same_label_jobs_that_wait_for_reservations_do_not_each_shift_them`.
