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

## Gray faults without rest

`tests/fault_harness/test_continuous_faults.py` runs four sequences of faults at once, of 2 to 10 s each. On average 3.5 are active.
These short runs had 40 real nodes on a shared host with a load average of 50 to 230, so their times show overload too.

| Seed, cores | Large requests granted | Burst requests granted | Median | Gate |
| --- | --- | --- | --- | --- |
| 295535831, 4 and later 8 | 179 of 189 | 161 of 182 | 1.29 s | **Failed:** 3 requests that were committed at their deadline wrote a first record up to 0.6 s after it |
| 667236540, 8 | 276 of 281 | 224 of 224 | 0.40 s | **Failed:** the probe's wrapper script had started, and then blocked on a hung mount. The probe is now one exec |
| 1346484776, 8, with all fixes below | 264 of 267 | 154 of 154 | 0.22 s | Passed |

Seven granted requests lacked a rank on a node whose fault began during the call. No rank's final state was false.

| Cause of misses | Fix |
| --- | --- |
| Python's `ssl` reports the kernel's timeout as an end of file. The SDK took that for a connection closed while idle, and tried the next, at 0.8 s each. A burst leaves 14 | One such failure closes all idle connections to that address |
| The agent answers probes without its supervisor, so a node with a stopped one passed them, and its rank never started | A rank's start resumes it |
| A leader with a broken port waits 2 s, or 10 s once all replicas have resigned within a minute. This was read from the code before the first run | A follower publishes that a client needs a relay, and the failed test calls then suffice. The leader resigned about 3 s after the fault in the first run |
| A leader that runs for 10 ms of every 100 keeps the lead, because a shortage of CPU time excuses it. It missed requests in the first two runs | None. Telling starvation from load needs a comparison with the followers' delays |
| A stopped API process is replaced after 3 s. One request that was already late missed | None |
| The store had no stable leader for 8 s: its leader got a small MTU just after another member's connections had been reset. The logs suggest half-open Raft streams. All three misses of the last run | None |

The other misses of the first run were requests that a fault met after the host's overload had used most of their deadlines.

### 3,000 requests

Four clusters of 40 real nodes ran at `a9f722fa` on one otherwise idle machine, with 8 cores each and 0.4% steal. One ended early with an error of the
harness and has no figures: `pidfd_open` returned ENOENT for the pid of a fault's target, probably because a thread had reused it.

| Seed | Large requests granted | Of those, a node failed during the call | Burst requests granted | p50, p99, max of the granted large ones, s | Gate |
| --- | --- | --- | --- | --- | --- |
| 2580344844 | 749 of 750 | 4 | 392 of 392 | 0.23, 3.8, 4.3 | Passed |
| 3976998886 | 742 of 750 | 6 | 545 of 546 | 0.22, 3.6, 4.3 | Passed |
| 1512067146 | 746 of 750 | 5 | 616 of 616 | 0.24, 4.0, 4.6 | Passed |

That is **2,237 of 2,250, or 99.4%, so the target of 100% is missed**. No rank's state was false. The 14 misses, by their answers:

| Count | Answer | Faults during the call; the causes were not traced |
| --- | --- | --- |
| 4 | `unavailable`, although every rank had started. `urgent show` later said `granted` | The leader was starved or killed, or had a small MTU |
| 5 | `unavailable`, with one or two ranks that never started | A node's fault began during the call, beside a fault of the leader |
| 4 | `unavailable`, and nothing started | The store's leader had a small MTU, and the scheduler's leader was killed or cut off from a rack |
| 1 | `refused`: the deadline passed before the commit | Two successive faults of leaders, and a slow disk of the store |

### 3,000 requests with the faster decisions

The same four clusters ran at `582c78cd`, on an otherwise idle machine with 1.6% steal. Each had about 230 faults, 3.8 at a time.

| Seed | Large requests granted | Of those, a node failed during the call | Burst requests granted | p50, p99, max of the granted large ones, s | Gate |
| --- | --- | --- | --- | --- | --- |
| 2238333396 | 746 of 750 | 3 | 434 of 434 | 0.07, 2.5, 4.2 | Passed |
| 4170579081 | 750 of 750 | 1 | 405 of 406 | 0.07, 2.8, 4.2 | **Failed** |
| 2436434571 | 748 of 750 | 2 | 644 of 644 | 0.08, 2.3, 2.9 | Passed |
| 2276626865 | 750 of 750 | 0 | 434 of 434 | 0.07, 2.4, 2.9 | Passed |

That is **2,994 of 3,000, or 99.8%, so the target is still missed**. No rank's state was false. All seven misses were `unavailable`: in two every rank had started, in four one or
two ranks never started after the commit, and in one no replica knew a leader.

The failed gate had one `unexplained_loss`, which the logs explain. The attempt ended while its pilot's service host was cut off, and the next host was isolated at once. Before
a pilot served again, the node's connections began to be reset, and 0.03 s after that fault ended its disk was swapped. So the result never had a path to the pilot. The gate excused a lost disk after
one outage of the pilot, but not after a chain of outages. The promise holds only for a node that reaches its pilot, so the gate was wrong. It now follows the chain, with the same 2 s
for each gap. Only faults that pass no message of the agent count: after a hung mount or packet loss, the outcome must have arrived.

### 3,000 requests on the source of 0.6.0

The same four clusters ran at `2a35d530`, on an otherwise idle machine with 1.2% steal. That is after the [rule for shared packet loss](gray-fault-latency.md) was narrowed.

| Seed | Large requests granted | Of those, a node failed during the call | Burst requests granted | p50, p99, max of the granted large ones, s | Gate |
| --- | --- | --- | --- | --- | --- |
| 1342956053 | 748 of 750 | 1 | 490 of 504 | 0.07, 2.4, 4.4 | Passed |
| 2180162164 | 750 of 750 | 2 | 531 of 532 | 0.07, 3.2, 4.0 | Passed |
| 2638313654 | 747 of 750 | 3 | 559 of 560 | 0.08, 2.5, 4.2 | Passed |
| 1004603068 | No result: the harness failed when a store member did not answer its query | | | | Not checked |

That is **2,245 of 2,250, or 99.8%**, against 99.3% with the wider rule. The samples are small, and the earlier run shared its machine. All misses were `unavailable`, and no rank's state
was false. One whole burst of 14 was missed, when a new leader with a small MTU followed one with a rejected port, beside a slow disk of the store.
