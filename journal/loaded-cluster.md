# A loaded cluster of 100,000 nodes on separate machines

It runs and passes the gate. **The targets for latency, request rate and memory are missed, and there was no two-hour soak.**
[request-rate.md](request-rate.md) has the changes and the rejected attempts.

## Method

`benchmarks/scale_shift.py`, with TLS and Debian's Python 3.11, on virtual machines about 3 ms apart:

| Machines | Run |
| --- | --- |
| 3 of 8 cores | The store, the scheduler and its gateways; `heartbeat_interval_s = 10` and `node_timeout_s = 25`, not the defaults |
| 3 of 8 cores | The pilots |
| 14 of 4 cores | 28 real agents each, and the model agents |
| 1 of 4 cores | The clients and the gate |

Pilots hold 94% of the nodes with every slot busy. 1,000 jobs wait, and 2.4% of the nodes or more are on loan. Every 165 s
or so a job of 6% of the nodes starts and ends, which the short phases mostly miss. The latency is from the scheduled send
until the command runs on the last node, with a grace of 0.

What these figures leave out:

- The storm's requests land on real agents. **98 to 99.7% of a shift's requests land on model agents**, which kill and start nothing.
- In a shift only a fifth to a third of the requested nodes have a victim. The others are still free from an earlier request.
- Each figure is one run, and these machines' speeds vary twofold. No storm with a passed gate has the 300 samples of a p99.

## The curve

Cells are p50 / max in seconds, with the samples. Each run passed the gate.

| Nodes, pilots, gateways | 1,008, 10, 0 | 30,002, 100, 2 | 100,002, 300, 6 (A) | The same (B) |
| --- | --- | --- | --- | --- |
| Source | `7c02cec` | About `05b92c4` | About `560f6e5` | `96ff160` |
| Cold start until all agents are connected | 1 s | 29 s | 126 s | 140 s |
| The leader without requests, share of a core | 9% | 20% | 39% | 43%, in run C |
| The leader's memory | 127 MiB | 236 MiB | 575 MiB | 584 MiB |
| 300 real nodes | 0.22 / 0.26 (30) | 0.25 / 0.44 (30) | 0.46 / 0.97 (20) | 0.55 / 1.03 (12) |
| 300 model nodes | 0.10 / 0.13 (30) | 0.25 / 0.47 (30) | 0.25 / 0.93 (30) | |
| 10,000 model nodes | | 5.1 / 6.4 (3) | 12.5 and 26.6 | 7.1 (1) |

| Shift, on model agents | Requests a second | Samples | p50 | p99 | Max |
| --- | --- | --- | --- | --- | --- |
| 1,008 nodes | 10 | 312 | 0.05 | 0.09 | 0.10 |
| 30,002 nodes | 20 | 613 | 0.17 | 0.70 | 0.85 |
| A | 20 | 602 | 0.08 | 0.36 | 0.53 |
| A | 40 | 783 | 0.15 | 0.99 | 1.19 |
| A, a backlog grows | 60 | 977 | 2.4 | 4.7 | 4.8 |
| A, for 270 s, with job starts and injected failovers | 15 | 4,025 | 0.40 | 2.2 | 4.8 |
| B | 20 | 372 | 0.12 | 0.45 | 0.51 |
| B, for 100 s, with a job's start | 15 | 1,438 | 0.10 | 1.05 | 3.2 |
| B, for only 4 s; a backlog grows | 100 | 425 | 2.9 | 3.8 | 3.9 |

Run A's gate covered 2,197,684 tasks, 6,464 requests and 9,803 loaned nodes. Run B's covered 1,521,516 tasks, 2,261 requests and 129 loaned nodes.
Every request of both was granted. Only loans that ended are checked, which at 1,008 nodes was none.

## Targets and causes

| Target | Result | Cause |
| --- | --- | --- |
| Light storm p99 <= 0.2 s | Missed, even by the median | 21 real victims share 4 cores, which takes 0.22 s at 1,008 nodes too. At 100,000 each of the handoff's round trips also waits behind heartbeats, renewals and plans of the queue |
| 10,000 nodes in <= 1.5 s | Missed | The leader needs 2 to 3 s until the commit. Then each node gets the whole node list, 180 MB in all |
| 100 requests a second, p99 <= 0.25 s | Missed: the leader saturates between 40 and 60, and at this size no rate met that p99 | See the next bottleneck |
| Each scheduler machine <= 50% busy | Borderline: the leader's is 45 to 53% busy in storms and shifts, and up to 65% over 5 s. Followers: 19 to 27% | The daemons use 2.0 to 2.6 cores. The rest was not attributed; it is probably the virtual network |
| <= 4 GB | Missed: 5.1 GiB at first, and 6.3 GiB after 10 minutes | The gateways take 42 to 52 KB for each agent, of which OpenSSL has 32 KB. Every replica holds every connection, for a fast failover |
| <= 20,000 descriptors | Met: at most 17,509 | |

The figures of cost include run C below.

**The next bottleneck is the leader's one thread.** At 40 requests a second it uses 0.9 of a core, and its profile is flat: plans 22%,
messages of agents and pilots 22%, encoding and sending 9%, and the event loop, gRPC and HTTP most of the rest. Each node of a request
costs several messages and state changes, on objects that are rarely in the cache. Reaching 100 a second needs that work moved
into the gateways, or several leaders. The service hosts come next: see run C.

## Failed runs

- **The first two runs at 100,000 nodes collapsed**, and have no gate. In one, 20 large jobs started in one plan. In the other, at 60
  requests a second, a plan counted all overdue nodes for each pending request, and deposed every new leader. Both are fixed.
- **Run A's requests for 10,000 nodes** were committed after 3.2 and 3.4 s, but their last ranks started at about the times of TCP's
  retransmissions, and the second burst caused a false failover. The Grants are now paced at 80 MB/s.
- **Run B lost its leader without a fault** after its last phase, while the queued jobs were cancelled and all tasks ended at once.
  The cluster recovered and the gate passed, but the cause was not read from the logs. Run A and those of 1,008 and 30,002 nodes kept theirs there.
- **Run C (`96ff160`) was to give the storm's 300 samples, and has no gate.** A probe that was killed in its write left half a
  record, and the benchmark's forwarder then ended on three machines, with 21,000 agents. Its answers took 0.68 s (p50), 1.46 s (p99) and
  at most 1.91 s. A shift of 20 a second for 150 s followed, with **1.5 s (p50) and 2.6 s (p99)**. The service hosts' load had climbed from 30% to
  95% by then. Whether the lost agents, the duration or the pilots' growing history caused that was not traced, so **the short
  phases above may flatter a long run.** The forwarder now drops such a record. `Evidence.read_new_records` does not yet.
- **The soak** (`d748fe4`, 24,120 nodes, 15 requests a second) ended after 9 of its 120 minutes, and that went unnoticed for over an hour.
  No further request reached the leader, and the benchmark failed on the first missing one. The clients' reconnections after timeouts of 0.4 s
  are the likely cause; they were fixed later for that reason, but this was not confirmed. In the following 70 minutes, with jobs but no
  requests, the leader kept its term, and each follower grew from 225 to 335 MiB.

## A soak of 24 minutes, without a gate

`96ff160` with the default timeouts: 24,120 nodes, 100 pilots, 2 gateways, schedulers of 4 cores, and 15 requests a second. All 21,833 were
granted, in one term. The machines' budget ended before the gate had run, so these figures are unverified.

| After minutes | 4 | 8 | 12 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Start on model agents, p50 in s (about 3,500 samples each) | 0.07 | 0.08 | 0.12 | 0.17 | 0.14 | 0.10 |
| The same, p99 | 0.89 | 0.89 | 0.72 | 1.07 | 0.80 | 0.88 |
| The same, max | 2.8 | 2.4 | 1.7 | 2.8 | 1.8 | 1.6 |
| On real agents, p50 (about 110 samples each) | 0.15 | 0.14 | 0.18 | 0.23 | 0.20 | 0.18 |
| The leader, MiB | 242 | 248 | 250 | 256 | 257 | 259 |
| Its gateways, MiB | 961 | 978 | 990 | 996 | 999 | 1,000 |
| A follower, MiB | 223 | 221 | 230 | 231 | 232 | 232 |
| etcd, MiB | 279 | 357 | 419 | 498 | 538 | 605 |
| The store, % of its quota | 1.9 | 2.5 | 2.9 | 3.2 | 3.6 | 3.7 |

**etcd's memory had not levelled off.** When all tasks then ended at once, the leader resigned with "most nodes are silent". Probably the processes
of 2,000 model agents were too busy to answer. Run B's failover may have had the same cause; neither was confirmed.

## Not measured

- Draining all nodes ran only against the state machine, not on separate machines.
- The default `heartbeat_interval_s` ran at 100,000 nodes only in the first failed run: the leader used 56% of a core without requests.
- A job's nodes are neighbours, so a few processes of model agents play all of them. When 6,000 were emptied at once those processes
  answered late, and the leader quarantined live nodes. How much of the shift's tail is the benchmark's own is unknown.
