# The refusal of a restart counted live nodes as silent

**Found by** a reader of the code, and shown on the scheduler's core with model agents.

**Cause.** `Run.probe_time_s` survived a restart. If the first start had waited for probes, the restart's refusal sent none, and left every node with an old report out of its count.

**Fix.** `_restart_run` resets it. There is no cost.

**Test.** `test_refusal_of_a_restart_probes_the_nodes_again` in `tests/scheduler/test_refusal_counts.py`.
