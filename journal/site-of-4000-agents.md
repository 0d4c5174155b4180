# The site with 4,000 real agents

## The question

Does the site that the project was built for work: 4,000 real agents, 30 pilots and tasks of two minutes, through a reclaim storm, a pause of
40 s, the offer race and a power loss? One machine of 32 cores holds about 1,000 real agents, and there the storm is bound by the nodes' CPU time,
which hides the scheduler's share. Model agents kill and start nothing. One machine also cannot drop unsynced writes. So this needs separate machines.
The smallest set that holds the agents and leaves about one taken node for each two cores is 50 compute machines of 4 cores.

## Method

`benchmarks/site_failures.py` at `bc6dc483`, with the default configuration and the static probe. Three head machines of 4 cores had a store member and a replica
with two gateways each. Two machines were service hosts, one of them the client too. Each of 50 compute machines of 4 cores ran 80 real agents with 7 slots.
All were virtual, behind tunnels that use their cores, with a round trip of 2 ms. The heads lost 12 to 14% of their time to steal, and the others 6%.
There was **no shared file system**, so no archive and no [lease permits](head-outages.md). No job waited, so the offers were those of a regrowth, not loans.

## Results

The gate passed in both runs: 182,918 tasks and 447 requests, and 69,381 tasks and 82 requests. Every request was granted and started on all nodes.

| Phase | Requests for 300 nodes | Start latency |
| --- | --- | --- |
| Storm | 300 | p50 0.201 s, **p99 0.427 s**, max 1.17 s. Target: p99 0.2 s. Regrowth: p50 0.32 s, max 0.85 s |
| 15 pilots stopped for 40 s, and all nodes taken from them | 1 | 0.36 s |
| Offer race, second run | 50 | p50 0.30 s, max 0.56 s. 11 got all nodes before an acceptance, 12 some, and 26 none |
| Power cut of the three heads and one service host for 15 s; later 160 nodes cut off for 60 s | 96 | p50 0.26 s. The request that the power cut interrupted took 29.3 s, and the next slowest answer 2.2 s |

The power cut dropped unsynced writes, and no accepted task, result or answer was lost. The new term began about 6 s after the restart, and the agents were all back 12 s later.
The interrupted request waited 8 s of those for its own victims to reconnect, with most of its deadline left. Without permits, 322 nodes reached neither the leader nor
their pilot within `node_lease_s`, and their tasks ran again.

## Where the time goes

Means of 30 requests of the second run. The compute machines were 80% idle, so here **the leader's thread is the bottleneck**, with 128 ms for each request.

| Until | ms | The leader's CPU time, ms |
| --- | --- | --- |
| Planned | 13 | 6 |
| The first victim is dead: the probes, the choice, its commit and the first message | 72 | 46 |
| 90% are dead; the last | 22; 38 | 16; 21 |
| Committed | 11 | 6 |
| The first command starts; 90%; the last | 20; 25; 24 | 12; 20; 14 |

## A wrong guess

The first offer race sent each request 0 to 0.3 s after `release` had returned, and 48 of 49 came after every acceptance. That call returns only when the ranks are proven
dead, which is later than the offers. The second run sends the request during the call.
