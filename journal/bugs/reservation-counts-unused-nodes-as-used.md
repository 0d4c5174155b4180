# A reservation counts nodes that no request holds

**Found by.** An independent test of the dashboard.

**Symptom.** "Nodes in use" and `reservation list` showed 5 of 5 for a request that starts in two hours, and two reservations each counted the same
nodes. A rejection named a quota of 6 that a reservation had raised to 10.

**Cause.** The count was that of the quota: all open requests of the user, whatever they held.

**Fix.** It counts the nodes of granted requests, each for the most specific active reservation that it matches. The rejection also names the reserved
nodes.

**Test.** `test_each_held_node_is_in_use_in_one_reservation` and `test_rejection_names_the_reservations_that_have_raised_the_quota` in
`tests/scheduler/test_scarce_reservations.py`.
