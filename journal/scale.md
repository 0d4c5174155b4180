# The scheduler at 10,000 nodes

The first round's figures come from `benchmarks/scale.py`: **model agents** (1,000 in a process, tasks as timers) against
the real store, three schedulers and real pilots. The 32-core machine was shared, so **every wall time was taken
under load**, and each column is one run. CPU seconds are the more reliable figures. No run has the 300 samples
of a p99, and old and new versions were not alternated.

| | 1,000, before | 4,000, before | 10,000, fix 1 | 10,000, fixes 1-4 | 10,000, fixes 1-7 |
| --- | --- | --- | --- | --- | --- |
| Load average | 460-700 | 300-410 | 50-57 | 48-63 | 111-161 |
| Connecting all agents, wall / leader's CPU | 22 s / 7.0 s | 33 s / 20 s | 87 s / 76 s | 79 s / 63 s | 122 s / 87 s |
| The leader kept its term meanwhile | yes | **no** | yes | yes | yes |
| Filling all slots, leader's CPU | 0.8 s | 4.7 s | 8.0 s | 5.5 s | 7.4 s |
| Steady state, share of a core | 6% | 10% | 18% | 16% | 18% |
| Leader's memory | 105 MiB | 244 MiB | 886 MiB | 669 MiB | 757 MiB |
| Start of 300 nodes, p50 / max (samples) | 0.24 / 0.40 s (5) | 0.53 / 1.06 s (8) | 0.26 / 0.71 s (10) | 0.33 / 0.89 s (20) | 0.23 / 0.34 s (20) |
| The same across the leader's death | 1.8 s | 2.2 s | 2.8 s | 3.9 s | 2.3 s |

In each run no owners overlapped, no task completed twice and no node lease expired.

## Faults and fixes of the first round

Times for fixes 2 to 6 are CPU times of the sans-I/O scheduler alone, with 10,000 nodes.

1. **A cold start deposed the leader** at 4,000 nodes. One iteration of the event loop served every pending
   handshake, and the heartbeat commit waited. Now at most 16 handshakes run at a time
   (`transport/paced_listener.py`). The evidence is suggestive only: the later runs had less load, and model agents
   send their handshakes in larger bursts than separate machines would.
2. **Plans saturated the leader.** With 50 queued jobs a plan takes 43 ms, and the interval was a fixed 20 ms. One
   second of continuous changes cost 2.0-2.2 s. With an interval of 20 ms for each 1,000 nodes it costs
   0.33-0.36 s. The price is that a regrowth offer or a job's start can wait 0.2 s at this size. An incremental
   reservation would avoid that, and was not tried.
3. **Each accepted loan forced a new plan.** Lending 5,000 nodes to 100 pilots cost 2.2-2.7 s, more than
   `leader_timeout_s`. A loan cannot move the plan later, so acceptances now share one: 0.30-0.51 s, measured
   together with fix 2.
4. **Extensions counted the headroom once for each pilot**, a scan of all nodes. Now once for each plan. Not timed.
5. **`count_unreported_nodes` scanned all nodes.** It was the first suspect, but cost only 0.4 ms. Now under 0.01 ms.
6. **Each `Allocation` hashed every credential again.** Building those of all pilots: 11.2-12.6 ms, now 3.1-6.3 ms.
7. **Full garbage collections stopped the leader** for 0.29-0.39 s about every 4 s during requests, and freed
   nothing. They now get 0.5% of the time (`scheduler/service/garbage_collection.py`). `gc.freeze` was rejected, because
   it would keep the cycles of closed connections and of former terms for ever. Twenty requests with their
   regrowth then cost 11.4 s of CPU instead of 15.5 s, measured together with fixes 5 and 6 and with other
   changes to the scheduler, such as the HTTP admission queue. A rare request still meets a 0.4 s collection.

## Not changed, and failures

- About 80% of the leader's samples in a cold start are in OpenSSL's handshake. The test machine's OpenSSL configuration
  prefers P-384: 4.7-4.8 ms for the server, against 1.4 ms with X25519 or P-256. The product does not pin a group,
  because that would override a site's cryptographic policy.
- Model agents first listened on port 0. A 10,000-node run soon after another found no free ephemeral port.

## Second round: 100 pilots, on separate machines

The benchmark now runs on many machines, and its model agents write the probe's records, so the common gate checks
it. [reconnect-storm.md](reconnect-storm.md) has the handshakes. This is the leader's work for each event, from 15 s
of `py-spy` during requests at 10,000 nodes (1,744 samples):

| Path | Share of the samples | Change |
| --- | --- | --- |
| Building whole `Allocation`s | 9%, and part of the 7% in encoding | `AllocationDelta`, for pilots that ask for it in `Renew`. The credential cache of fix 6 became unnecessary |
| Plans that counted every pilot's nodes | 6% | Each pilot keeps a superset of its *irregular* nodes (loans, reclaimed, unusable), which readers prune. Every change already passed through `mark_node`, so no transition can forget an index. `status` and the headroom use it too |
| The plan interval of 0.2 s | Half of the regrowth | Without a waiting job it depends on the unowned nodes only |
| A step after each heartbeat | 5% in steady state | Skipped if nothing is pending. No gain could be seen: 19% of a core before, 15 to 26% in later runs. Two thirds of the steady state is the event loop waking up 2,500 times a second |
| Choosing victims | 9%, about 50 ms a request | Two of four passes are gone. It still reads every pilot's nodes once |

These went in together, and each figure is one run on machines whose speeds vary. Before: start latency p50 0.21 s
and regrowth p50 0.39 s (40 requests). After, with the handoff's own tuning in between: 0.19 s and 0.16 s (300).
`tests/simulation/test_incremental_state.py` compares deltas and indexes with a full scan under random faults.

An index of victims by cost was considered and not built. The order of two nodes depends on the kill time, the labels,
and each pilot's allowance and fair share, so it would have duplicated the policy.

The first gate failure on separate machines was the checker's: it took a task's last attempt from the order of the
records, and those of different machines arrive in batches. The records' times showed attempts 80 ms apart, in order.

## Third round: a waiting job with loans

No run above had a waiting job. `benchmarks/leader_planning.py` times the state machine alone at 10,000 nodes, with 50
waiting jobs, a plan always due and a request every 2 s. The three versions ran at the same time on three cores, at a
load average of 180 to 250. Cells are the share of a core and the longest step, over three runs of 10 requests.

| Version | 2,000 loans, no surplus nodes | 4,000 loans, half of the pilots' nodes are surplus |
| --- | --- | --- |
| Before | 11 to 20%; 39 to 84 ms | 44 to 71%; 597 to 1,042 ms |
| Indexes of loaned and reclaimed nodes | 14 to 15%; 38 to 45 ms | 24 to 33%; 179 to 223 ms |
| And a plan interval of 0.5 s instead of 0.2 s | 5 to 7%; 26 to 36 ms | 8 to 12%; 51 to 85 ms |

- **The long step was not the plan**, which had been the suspect. Each accepted loan counts the headroom, and that pruned
  every pilot's irregular nodes twice: 100 acceptances times 4,000 loans. Now a read checks only the changed nodes.
- **The interval.** A plan still reads every node, so it runs less often. The price is that a queued job or a loan
  can start 0.5 s late instead of 0.2 s. Regrowth offers do not depend on the reservation, so they now have their own
  interval of 20 ms. Why the longest step also fell in this row was not traced. With one request every 2 s and plans
  0.5 s apart, the runs sample few of the possible coincidences of a plan with a burst of acceptances.
- **Still open.** An acceptance of a loan forces a plan if anything else has changed since the last one, whatever the
  interval. The benchmark delivers all acceptances of a plan together, so it does not show that case. An incremental
  reservation was not built. With the heartbeats' 22%, the worst row is 30 to 34% of a core.

### Garbage collections

A `gc.callbacks` hook logged every collection above 20 ms in `scale.py` with 4,000 model agents, 20 pilots and 150
requests, on 8 loaded cores.

| | Collections at 0.5% of the time | Only after 25% of heap growth, or hourly |
| --- | --- | --- |
| The leader's full collections during the requests | 4 in 128 s, of 0.12 to 0.17 s; none freed an object | 1 in 194 s |
| Those of the followers | 12 | 0 |
| Those of the 16 processes of model agents | 131 | 0 |
| The leader's memory | 231 MiB | 233 MiB |
| Start latency, p50 / max | 0.26 / 0.70 s | 0.41 / 1.04 s |

The latencies cannot be compared: the second run shared its cores with test suites and the fault simulator. In the first,
the 3 requests that met a collection of the leader took 0.29 to 0.41 s. But **the six slowest all met a collection
in a process of model agents**, which follow the same policy. Requests that met one took 0.31 s (p50) and at most
0.70 s, and the others 0.25 and 0.44 s; a slow request is also more likely to meet one. So a part of the tail is probably the
benchmark's own. At 19,500 nodes the leader's collection would take about 0.7 s every 140 s, which fits the gap between the median
and the p99 of 300 requests. That is an estimate.

Growth is measured by `sys.getallocatedblocks`. The resident size was rejected: it does not fall after a collection, so each
limit would be a quarter above the last.

### A deposed leader, and frozen objects (`d2c7435`)

The next run at 19,500 nodes had no request above 0.48 s in its first 202, by the leader's timeline. But in the one after it the
leader stalled for over a second during request 217, and was deposed without a fault. Collections were not logged, so
the cause is inferred: a full one took 0.47 to 0.57 s on an idle leader of that size, these machines' speeds vary
twofold, and the heap had grown enough to trigger one. Either way the hourly collection used half of `leader_timeout_s`.

So `gc.freeze`, rejected in the first round, is now used. A collection every 1 to 4 s examines the objects that are not
frozen, and freezes the survivors if it took 20 ms. The objection was that frozen cycles stay for ever. A follower
therefore still runs full collections, and a leader defers its own for at most a day.

| 19,500 model agents, 300 requests, one run each | First (`02ac797`) | With both changes |
| --- | --- | --- |
| Start latency: p50, p99, max | 0.29, 1.05, 1.25 s | 0.30, 0.53, 0.58 s |
| The leader's collections during the requests | Not logged | None above 0.1 s; the 30 that were read took 20 to 44 ms |
| The leader's memory | 831 MiB | 835 MiB before the requests, 852 MiB after |

The runs were on different machines and not alternated. The cost is the objects that are in use at a freeze and die in a cycle later. To count them,
`endurance.py` ran with a freeze at every collection, and an unfreeze after each 100. Each freeze had kept 13 to 17
objects. At one freeze in 4 s that would be 370,000 objects in the day before a full collection. The leader went from 65 to 74 MiB
over 2,310 handoffs, as its history filled (release 0.2.0: 69 to 79 MiB). No run lasted a day.

## Missed

- **20,000 nodes.** The machines' hard descriptor limit was 20,000 and could not be raised, so the largest run has 19,500.
- **The idle agent's 30 MB**: see [agent-memory.md](agent-memory.md).

## What would break at 100,000 nodes

[loaded-cluster.md](loaded-cluster.md) has since measured it. By extrapolation from the runs up to 19,500, in the order in which they would appear:

1. **Heartbeats.** They cost about 11% of a core for each 10,000 nodes, so the leader saturates near 80,000. Relays
   that send a rack's heartbeats as one message would fix that; the relay that was built did not batch them.
2. **A full garbage collection**, 0.3 s at 10,000 nodes, exceeds `leader_timeout_s` above about 30,000: a failover a day.
3. **Choosing victims** takes 0.3 to 0.5 s, the whole latency target. It needs an index, or a sample of the nodes.
4. **A restart of everything** needs minutes of handshakes, longer than `node_lease_s`. This too needs relays.
5. **A failover** decodes the whole ledger in one call, and a plan with a waiting job (0.4 s) nearly fills its interval.
6. **A pilot** reads all its grants for each delta and each tick: a fifth of its main thread's samples at 8,570 nodes
   during requests. Sites of that size need many pilots.
