# A replica that was cut off before its election kept the lead

**Found by** an independent test under network faults. Every node was quarantined and every request refused for as long as the cut lasted.

**Cause.** Only a leader that had reached most nodes in its term resigned, so that replicas do not take turns while the nodes are down.

**Fix.** A leader that lacks most agents writes its count to the store. A follower with more than twice as many answers, and after three answers in a row the leader resigns.
A resignation after a timeout would cause a failover every few seconds of a maintenance, and the replicas' heartbeats use the port that is cut. Neither was built.

**Cost.** Each follower reads one key a second. The leader resigns 7.5 s after it lacks the connections, and TCP needs up to 15 s to close them. A request with a shorter deadline can still be refused meanwhile.

**Open.** Counting reports in place of connections would save TCP's 15 s, but replicas would then take turns while the agents are paused. It was not built.
`test_replica_that_is_cut_off_before_its_election_resigns_within_a_deadline` shows the delay, and is expected to fail.

**Tests.** `faults/isolated_replica_keeps_lead`, which fails on 0.4.0, and `tests/simulation/test_leadership.py`.
