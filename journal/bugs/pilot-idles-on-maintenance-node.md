# A pilot idles on a node with a maintenance window

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** A pilot got the one node with a window in 3 h. Its task of 4 h waited there, beside three free nodes.

**Cause.** The node counted toward the pilot's demand, although it admitted no waiting task.

**Fix.** Such an idle node raises the demand by one, like a node that is too small. That costs one comparison for each waiting shape and
idle node with a window, at each renewal.

**Still open** for a pilot at its `max_nodes`. A release alone would not help: an offer has only names, so the pilot could accept the same
node again.

**Test.** `test_node_whose_maintenance_admits_no_task_does_not_meet_the_demand` in `tests/pilot/test_dispatch.py`, and for the open case
`tests/reproductions/scheduler/pilot_idles_on_maintenance_node.py`.
