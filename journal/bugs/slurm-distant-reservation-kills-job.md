# A distant reservation kills a running job

**Found by.** An independent test of the bridge.

**Symptom.** A reservation for next month made guaranteed holders preempt those of a running job, which failed.

**Cause.** The waiting holders of reservations and of `min_nodes` excluded no node.

**Fix.** They exclude the preemptible nodes of runs and loans, and are replaced when that set changes. The query for a new reservation excludes those
that are busy beyond its start. A job that started later then made the reservation fall short, which has [its own fix](slurm-queued-job-takes-reserved-nodes.md).

**Test.** `test_reservation_takes_no_node_of_a_running_job` in `tests/scheduler/test_guaranteed_pool.py`, and
`test_waiting_holders_are_replaced_when_an_excluded_node_becomes_available` in `tests/slurm/test_guarantees.py`.
