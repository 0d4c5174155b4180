# A new leader took the busy nodes of an unreported pilot for idle

- **Found by** an independent test of the scheduler, which killed the leader and a pilot together.
- **Cause.** Costs are not stored, and a node without one ranked as idle.
- **Fix.** Until a pilot has sent costs to the new leader, each of its nodes ranks as if it ran a task as old as the pilot.
  A request for which the reported idle nodes do not suffice first waits for the other reports.
- **Cost.** That wait: until at most 2 s after the election, and at most the grace or 5% of the time to the latest SIGKILL.
  `estimated_waste_slot_s` still omits victims without a report.
- **Tests.** `tests/reproductions/scheduler/failover_kills_busy_nodes_beside_idle.py`, `tests/scheduler/test_unreported_costs.py`.
