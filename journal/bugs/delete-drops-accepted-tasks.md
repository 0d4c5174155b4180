# `pilot delete` deleted accepted tasks

**Found by** an independent test of the task queue. An ended pilot accepted 100 tasks, and the next call deleted it without `--force`.

**Cause.** The scheduler decided by `task_counts`, which arrive once a second and are stored only with the record's next change.

**Fix.** The scheduler puts a new `seal_id` into the pilot's `Allocation`. The pilot then admits no submission, waits for the open ones, and returns the id with its counts.
Only that renewal decides. The pilot's recovery has fenced its predecessors in the store, and only a later `Allocation` lifts the seal, which a fenced process never gets.
So the seal needs no record in the queue. Storing the counts was rejected without a trial, because it leaves the race.

**Cost.** A deletion takes one more commit and round trip, and may start the pilot's process. Without a service host, or with a process of 0.4.0, it is `unavailable`.
If the scheduler fails during a seal, that queue accepts no task until there is a leader.

**Tests.** `tasks/delete_drops_accepted_tasks`, which fails on 0.4.0, and the tests of seals in `tests/scheduler/test_pilot_lifetime.py`. Its helper `report_idle` now also confirms the seal.
