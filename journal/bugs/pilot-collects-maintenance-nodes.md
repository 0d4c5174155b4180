# A pilot collects nodes that admit none of its tasks

**Found by.** An independent test of the [fix](pilot-idles-on-maintenance-node.md) that caused it.

**Symptom.** All nodes had a window in 3 h. One task of 4 h made its pilot grow to `max_nodes`, kill two tasks of another pilot, and charge
its account for 6 idle nodes.

**Cause.** Each idle node with such a window raised the demand by one, and the scheduler met that demand with another such node.

**Fix.** `Renew.unfit_window_time_s` states the latest of those windows. Offers and reclaims for the pilot's growth omit the nodes whose
window starts by then. A cap on the raised demand would not do: nodes with a window are offered first, so the pilot would never reach
another. The cost is one optional field. The unmet demand counts as a backlog, so pilots release idle nodes after `idle_release_s`.

The first attempt forgot the window with that release. Another pilot got the node, and the first one reclaimed it again, which killed a
task in each round. The pilot now states the window until a waiting task fits before it.

**Test.** `test_pilot_grows_only_by_nodes_whose_window_may_admit_a_waiting_task` in `tests/scheduler/test_maintenance.py`, and
`test_node_whose_maintenance_admits_no_task_does_not_meet_the_demand` in `tests/pilot/test_dispatch.py`.
