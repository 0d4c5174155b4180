# After a failover, a waiting request displaced an admitted one

- **Found by** random requests on the scheduler with model agents. A request with `--start-after` was refused, and a later one of the
  same priority, which had not fitted, got its nodes. A local cluster showed it too, also with 0.4.0.
- **Cause.** Until all nodes have reported, a new leader gives each unmet request an assignment, whose start is the cutoff if it has no
  booking. Requests are admitted by their previous start, so the earlier cutoff came first.
- **Fix.** An assignment without a booking and without nodes does not count as an admission.
- **Tests.** `test_waiting_request_displaces_no_admitted_one_after_a_failover` in `tests/scheduler/test_urgent_plan.py`.
