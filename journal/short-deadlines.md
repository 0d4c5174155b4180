# Short deadlines under overlapping faults

The first target is that every feasible request is granted while machines fail: 30% of the nodes, within 5 s, under faults that overlap and
outlast the deadline. On one machine 996 of 1,000 were, and that test exempted a leader that is cut from the nodes.
[lost-nodes.md](lost-nodes.md) has the cure of that case. `benchmarks/short_deadlines.py` then ran the workload on separate machines, where
a partition cuts a head's store member, scheduler and pilots together.

## Misses of the first run

It had 10 compute machines, and granted 215 of 220 requests.

| Misses | Cause | Fix |
| --- | --- | --- |
| 4 | The leader was cut from the client only. Nothing replaces such a leader, and the followers kept redirecting to it | A follower relays the call if the client names that leader in `relay_to`. Letting a client depose the leader was rejected: one client's bad route would cause failovers for all. Always relaying would add a hop to every call |
| 1 | The store had no quorum for 2.6 s. Then a clean node was silent 0.6 s before the cutoff, and its one substitute was slow to empty, while a later request held a clean node and the silent one came back | In the last 3 s a request that has lost a node takes any clean one first, and two spares for each substitute. A drain does not count as a loss: the planner's oracle found that kill for nobody in 1 of 3,000 seeds |

**The lost quorum** has [a later fix](bugs/second-partition-loses-quorum.md). A store member had been cut off for 7 s, and 5.3 s after the healing another head was cut. The first member
rejoined only after 7.9 s. That matches TCP's retransmissions, whose interval doubles, but no packets were traced. So two members were
unavailable, and the benchmark now waits 9 to 11 s after a store member's partition instead of 4 to 6 s. After a kill or a stop it waits 3 to
5 s. `net.ipv4.tcp_rto_max_ms` would probably shorten the rejoining, but it changes when every connection of the machine gives up, and was not tried.

## A false alarm of the gate

The second run, with 20 compute machines, granted 700 of 700 and failed the gate with 37 concurrent attempts. Across machines, an attempt
counted as alive while any process of its *ownership* held a lock. With a grace, one task exits at its signal and runs again elsewhere while
its neighbor is still in its notice period. In all 37 the neighbor was one of the same three tasks. That run's evidence cannot prove the
explanation, so it counts as failed. The forwarder now watches each attempt's own lock, and a test shows that it finds a real overlap.

## Result

`4ce8442` with default settings and seed 231486967, on 3 heads of 2 cores and 20 compute machines of 1 core, run once.

| Figure | Value |
| --- | --- |
| Granted | **1,000 of 1,000** requests for 6 nodes, and the gate passed |
| Requests during a planned fault; during both a head's and a node's; with a slow node | 942; 528; 647 |
| Answer | Median 0.89 s, 99th percentile 2.54 s, maximum 3.23 s |
| Start latency | Median 0.86 s, 99th percentile 2.57 s |
| Ranks that never started | 3 of 6,000, each on a node that failed after its request was sent |

The slow nodes set the 99th percentile: it is 2.48 s without a head's fault. The victims were lighter than the heavy storm's. They burned
their cores, but the planner takes the youngest, and only 355 of 6,727 killed attempts had touched all of their memory. No disk was lost in
this run; `tests/fault_harness/test_short_deadlines.py` has those faults.
