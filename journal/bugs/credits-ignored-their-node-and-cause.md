# A credit ignored its node, its price, its period and its cause

An independent test of the operator's tools found four wrong credits, and a fifth was a known issue:

- A restore credited the period since the backup, which was never charged. So did an outage in which a node died.
- A failover during the notice of a pilot's own resize made the killed work free.
- With nodes of different sizes, one node was credited three times its charge.
- An urgent pilot got no credit for a lost node.

Each credit came from the pilot's total of killed slot-seconds. It now comes from the loss of one grant, and is limited by that grant's charge.
[accounts.md](../accounts.md) has the rule and what remains approximate.

It costs one entry in memory for each fenced node of a pilot, and the time of each epoch in the pilot's record. Attempts that are lost while their grant goes on are no longer credited.

Tests: those with `credit` in their names, `test_tasks_that_a_resize_kills_are_charged` and `test_period_that_a_restore_has_lost_is_not_charged` in `tests/scheduler/test_accounts.py`.
