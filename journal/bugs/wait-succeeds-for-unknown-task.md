# `task wait` succeeded for a task that does not exist

**Found by** an independent test of the task queue. A range above 2^63 gave status 500, too.

**Cause.** A wait clipped each range to the known ids, as a cancellation does. The search for unpublished results took the length of the unclipped range.

**Fix.** A wait rejects a range that contains an id below 1 or above the highest.

**Cost.** A wait for `1-1000000` no longer stands for all tasks.

**Tests.** `tasks/wait_succeeds_for_unknown_task` and `tests/api/test_unknown_parameters.py`.
