# A reservation beside a maintenance window was accepted and not kept

**Found by** the planner's oracle, with seed 3138998792. A request inside the reservation was refused during the window.

**Cause.** The reservation was booked on a pilot's only node outside the window, and the pilot's `min_nodes` on its nodes inside. When the window took those, the minimum moved to the reserved node.

**Fix.** The plan puts a minimum on nodes whose window overlaps a reservation only as the last choice, and moves none there.

**Cost.** While such a reservation exists, a request before the window cannot take the nodes to which a minimum would move.

**Test.** `tests/planner/test_random_traffic.py::test_oracle_finds_no_fault_in_a_rare_situation[minimum_moves_onto_a_reserved_node_in_a_window]`.
