# The retention deleted a pilot with accepted tasks

**Found by** an independent test of the task queue, which submitted during a pause of the scheduler, just as the pilot's process became idle.

**Cause.** The scheduler ended the process on a renewal from before the submission, and kept those counts for good.

**Fix.** An idle process ends only under [a seal](delete-drops-accepted-tasks.md), and the record then has `has_final_counts`. For a record without it, as earlier releases
stored, the retention starts a process and decides by its sealed counts.

**Cost.** An idle process of 0.4.0 stays until its service host is upgraded.

**Tests.** `tasks/retention_deletes_queued_tasks`, `test_stale_idle_renewal_does_not_end_the_process` and `test_retention_verifies_the_counts_that_an_earlier_release_stored`.
