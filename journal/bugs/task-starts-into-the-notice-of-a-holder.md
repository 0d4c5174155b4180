# A pilot starts tasks that the notice before a holder's end kills

**Found by.** A run of the suites outside CI.

**Symptom.** `test_holders_are_replaced_before_their_time_limit` requeued one task in one run on a loaded machine. That
did not repeat in 12 further runs. With a notice of 5 s, the first run requeued three tasks that had exact estimates.

**Cause.** A holder's tasks are signalled one notice period before it leaves, but the placement subtracted that period
only for loans. The default notice equals `return_margin_s`, so only the 0.15 s for the launch remained as a margin.

**Fix.** The placement subtracts the notice period for holders too. A new holder still starts a task that can only end
in its notice period, because that task would otherwise wait forever.

**Cost.** A holder starts its last tasks up to one notice period earlier.

**Tests.** `test_holder_runs_only_tasks_that_end_before_its_notice_period` in `tests/pilot/test_dispatch.py`, and the
case `notice_s=5` of the test above in `tests/slurm/check_pool.py`.
