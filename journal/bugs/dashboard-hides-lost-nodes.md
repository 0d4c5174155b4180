# The dashboard hides missing and lost nodes

**Found by.** An independent test of the dashboard.

**Symptom.** A reservation that lacked nodes was a green "active". A request "still held" a lost node, as "3 of 3". A task on a dead node was
"running" with no sign, and its output blamed the pilot. "Available if urgent" did not state its condition.

**Cause.** The page ignored `missing_node_count`, lists had no count of lost ranks, and a running task's explanation ignored its session. The
dashboard waits 4 s for output, and the pilot 10 s for the node.

**Fix.** The page shows each. Runs have `lost_node_count`. A timeout of a log names the node as well as the pilot, which has no test.

**Test.** The last two tests of `tests/dashboard/test_statements.py`, and `test_explanation_of_a_running_task_says_that_its_node_is_silent` in
`tests/pilot/test_dispatch.py`.
