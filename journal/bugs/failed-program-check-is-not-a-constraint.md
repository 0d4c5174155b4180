# The planner did not know which nodes had failed a request's program check

**Found by** an independent test of the leader, in four ways:

- A request that too few nodes could run stayed booked until its deadline, and another was refused on idle nodes. Its dry run was feasible, and `--same-label` stayed on a rack without the mount.
- A pilot and the leader swapped victims 100 times a second, because the pilot's cheaper node could not run the command.
- One user's command quarantined another user's reserved node for 10 minutes.
- A request that 20 of 30 nodes could run was rejected, because the 8 nodes of the sample were in one rack.

**Cause.** Only the selection of nodes read the check's errors. The quarantine stood in for the rest, and a sample for the cluster.

**Fix.** A failure is a part of the node's kind, and the check a part of the request's constraints, so all that sees a label sees it. The quarantine is deleted, and `status` only warns.
After a failure, a survey asks further nodes until enough have passed. A rejection needs all to be asked, and a refusal waits for the survey. A pilot's proposal of a node whose answer is overdue is ignored.
[The design](../probe-before-kill.md) has the reasons.

**Cost.** Each request that is planned onto an idle node with a hung mount waits 0.25 s for it, where only the first did. A misspelled program is asked of every suitable node, and a dry run asks as many nodes as it requests.
On 4,000 modelled nodes, a request for 300 asks 308 if one fails, 2,700 if 400 neighbors fail, and all for a misspelled program. With the models, that takes 30, 54 and 48 ms of CPU time, against 31 ms without a failure.
A dry run ends before a lookup counts as hung, so it still counts such a node.

**A wrong guess.** At first a hung lookup excluded no node, since it may yet succeed. A request with `min_nodes` then waited for that node until its deadline.
Now it is excluded too, and only the refusal waits.

**Test.** `tests/scheduler/test_program_check.py`, from `test_command_takes_no_node_from_other_requests` to `test_proposal_of_a_node_that_has_not_passed_is_accepted_only_once`.
