# A resize with a deadline was refused at once when one of its pilot's nodes disconnected

**Found by** the planner's oracle, with seed 3000000476. Two minutes of the deadline remained.

**Cause.** The request needed a replacement for that node, and the node was also subtracted from those that it could ever get. So it seemed impossible, although the node's return would have met it.

**Fix.** Only the pilot's nodes that are in service are subtracted, so the request waits like any other that needs a lost node. There is no cost.

**Test.** `tests/planner/test_random_traffic.py::test_oracle_finds_no_fault_in_a_rare_situation[resize_waits_for_its_own_disconnected_node]`.
