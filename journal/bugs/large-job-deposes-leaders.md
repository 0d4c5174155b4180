# A job of about 100,000 nodes deposes each leader in turn (open)

**Found by** the [measurement of request rates](../request-rate.md).

**Cause.** `MAX_STARTING_NODE_COUNT` bounds the entries that start together, but one entry of any size is granted in one step.

**Tried.** On 4,000 model agents, 10 requests for 3,000 busy nodes were committed after 0.7 s in the median, in one term.
A fix needs a stored state between queued and running, which replicas of 0.4.0 would have to read. It was not built.

**Test.** `test_no_step_grants_more_than_the_starting_node_count` in `tests/scheduler/test_plan_cost.py` is expected to fail: with a bound of 10, one step grants 60 nodes.
