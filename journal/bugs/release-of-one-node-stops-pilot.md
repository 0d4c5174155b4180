# The release of one node stops a pilot that has others

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** `urgent release --node` of the only firm node of a pilot that had grown to 4 nodes killed the tasks on all 4.

**Cause.** The pilot stopped if the release left its `nodes` at 0, whatever else it held.

**Fix.** A release by name stops it only if it has no other node. Otherwise its `nodes` stay at least 1.

**Test.** `test_release_of_the_only_firm_node_spares_the_other_nodes` in `tests/scheduler/test_urgent_pilots.py`.
