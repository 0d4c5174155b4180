# Forbidden requests starve other users

**Found by.** An independent test of the leader.

**Symptom.** One user kept 256 requests with priority 1 open, all above their quota. Nine of another user's 12 requests inside a
reservation were refused for overload, beside idle nodes.

**Cause.** The intake ordered users by the priority that they stated, against the manual, and it preceded the check of the quota.

**Fix.** A priority orders only its user's own queue, so permitted requests cannot starve others either. A request that would wait is
checked against its limits first. If it fails, it takes no turn, and is [charged to its user](large-environments-stop-every-leader.md).
Under overload, a high priority now gets an equal share of the window instead of all of it. The planner still honors it.

**Tests.** `test_flood_with_early_deadlines_and_a_high_priority_does_not_block_other_users` in `tests/scheduler/test_urgent_intake.py`,
which replaces one that expected the former order, and `test_forbidden_request_waits_for_no_turn` in `tests/api/test_urgent_routes.py`.
