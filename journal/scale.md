# The scheduler at 10,000 nodes

All cluster figures come from `benchmarks/scale.py`: **model agents** (1,000 in a process, tasks as timers) against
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

## Faults and fixes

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
   nothing. They now get 0.5% of the time (`scheduler/garbage_collection.py`). `gc.freeze` was rejected, because
   it would keep the cycles of closed connections and of former terms for ever. Twenty requests with their
   regrowth then cost 11.4 s of CPU instead of 15.5 s, measured together with fixes 5 and 6 and with other
   changes to the scheduler, such as the HTTP admission queue. A rare request still meets a 0.4 s collection.

## Not changed, and failures

- About 80% of the leader's samples in a cold start are in OpenSSL's handshake. This machine's OpenSSL configuration
  prefers P-384: 4.7-4.8 ms for the server, against 1.4 ms with X25519 or P-256. The product does not pin a group,
  because that would override a site's cryptographic policy.
- Model agents first listened on port 0. A 10,000-node run soon after another found no free ephemeral port.

## What remains

- **Failover** grows with the node count: the new leader announces itself to every agent and reads every report.
  Announcing first to the nodes that a request needs should make it independent of the size.
- **Cold start** is linear, 5 to 9 ms a node here. Only warm connections were built; a relay tier was not compared.
  A replica's restart and a restart of all replicas under running tasks were not measured. If all restart at
  10,000 nodes, reconnecting takes longer than `node_timeout_s`, so requests in that time see too few nodes.
- Victim selection scans every node: 19 ms without grace, and 60 ms with it. `status` takes 5 ms.
- An `Allocation` repeats all of a pilot's grants for any change. Deltas would make a handoff independent of the size.
- Not run: 20,000 nodes, 100 real pilots, separate machines.
- At 100,000 nodes, by extrapolation: 25,000 reports a second need more than one core, a full collection (3.5 s)
  exceeds `leader_timeout_s`, and a plan (0.43 s) fills its interval. That size needs a relay tier.
