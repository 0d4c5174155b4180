# A new leader granted a request whose node was still reconnecting

Seed 73 of the fault simulator, which has no fault of a node, showed `granted` for a request with a rank that had not started.

A new leader took a node for lost after `substitution_timeout_s`, although its agent can need longer to find that leader. Such a node is now awaited for `node_timeout_s`.

If a node does die together with the leader, the answer comes that much later, and is `unavailable` if the deadline comes first.

Test: `test_new_leader_awaits_the_node_of_a_starting_rank_until_its_timeout` in `tests/scheduler/test_run_results.py`.
