# The history of a removed node omitted its owners

**Found by.** An independent test of the operator's tools.

**Symptom.** Once its events were archived, `node history` of a removed node had only the last owner, and `events --node` said
that the node is not in the cluster.

**Cause.** Only a node of the ledger got a search of the archive, so that a mistyped name would not read all of it.

**Fix.** So does a node that has an ownership in the event log's checkpoint, which keeps the last one of every node.

**Cost.** None.

**Test.** `test_removed_node_keeps_its_archived_owners` in `tests/scheduler/test_event_log.py`.
