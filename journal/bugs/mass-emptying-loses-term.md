# The leader lost its term, and live nodes were quarantined, when thousands emptied at once (open)

**Found by** the [runs at 24,120 and 100,000 nodes](../loaded-cluster.md).

**Tried** with `benchmarks/scale.py` on 4,000 model agents in 4 processes and 30 pilots, on a busy machine. No term ended without a fault in three runs,
neither during 10 requests for 3,000 busy nodes nor when all tasks ended at once. Those requests quarantined no node. Larger sizes were not run.

Live nodes were quarantined as "the agent does not answer" at other times: 552 while the pilots first took their nodes, and 362 during a request that
followed a restart of all heads, in a run that lost 266 ownerships. Each process of 1,000 model agents was then in thousands of handshakes, so the
agents probably did answer late. That was not measured.

**Why it stays.** A handoff cannot tell a late agent from a hung one, and waiting `node_timeout_s` for either would break short deadlines.

**Test.** `test_live_nodes_that_answer_late_are_not_quarantined` in `tests/scheduler/test_reachability.py` is expected to fail. The lost term has none.
