# Leadership under gray faults

## Problem

Release 0.5.0 replaced a leader for silence, and had three separate rules for one that was alive. With one broken but living
part, real clusters of 10 nodes showed this for all 60 observed seconds:

| Fault | Result in 0.5.0 |
| --- | --- |
| A firewall rejects the leader's HTTP port | 0 of 11 requests granted. With `drop`, it failed over in about 5 s |
| The leader's link drops packets above 1,500 bytes | 0 of 11, and no warning |
| Only the leader's certificate has expired | 0 of 11 |
| The Raft leader's fsync takes 0.4 s | At most 2 of 11. At 0.13 s, the median start latency was 1.6 s instead of 0.1 s |
| The leader is cut from the service hosts | No pilot started or regrew |

The rules also fired wrongly. A pause of all agents for 2 s during a request cost the term in 3 of 3 runs at 4,000 nodes, and so did
a pause of 5/8 of them for 13 s. A replica that won while cut off led for up to 25 s. With one reachable replica of three, the other
two alternated, and a grant took 28 s. Three requests under a throttled leader were `unavailable` although all ranks had started.

The common cause: a leader judged itself by its own view, which cannot tell its fault from everybody's.

## Decision

All replicas measure the same four things, and one ranking compares them. [protocol.md](../docs/protocol.md#leadership) has the
rules. The rejected options were not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Evidence of reaching an agent | Open connections outlive a cut by 15 s. Reports go only to the leader, and mistake a slow agent for a cut. Data sent every second leaves a connection in TCP's backoff for as long again as the cut has lasted | A keepalive, triggered by lowering `TCP_KEEPIDLE`. It wakes no agent. Data only while a request is stalled |
| Sample | A random one: when half of the nodes die, two samples can differ by a factor of 2 | The 16 smallest hashes of the names |
| Exchange | Direct calls fail in exactly the faults to report | One key for each replica in the store |
| Freshness | The latest report: when all nodes fail, a follower's older report looks better | A report names the leader's report that preceded its measurement |
| Order | Pairwise comparisons have cycles, because "within a factor of 2" is not transitive. A weighted score hides the cause | Each part in turn filters the candidates, whoever leads |
| Successor | A vacant guard is a race that a faulty follower can win | The leader writes the successor's name into the guard. A 0.5.0 follower sees an ordinary leader |
| Hold-down | Barring a former leader leaves no successor after three faults in a row | It needs 10 s of evidence instead of 2 s |
| Test call | A TCP handshake misses the MTU and the certificate. A new endpoint is absent from 0.5.0 | `/v1/openapi.json` with 12 KB of headers, on a new connection |
| Slow disk | Commit latency does not say which member is slow | etcd's `etcd_disk_wal_fsync_duration_seconds`, and `MoveLeader`, which only Raft's leader accepts |
| A client's timeout | Longer timeouts delay the reaction to a dead path, and still repeat calls | `TCP_USER_TIMEOUT` and keepalives judge the path, and a follower judges the leader |

A wrong guess, measured: a keepalive alone missed a one-way cut toward the service hosts, because their retransmissions ended the
silence again and again. The leader now also sends them a message that they ignore, and two retransmissions count as a failure.

## Time until service is back

"Real" is the first grant after the fault in `tests/fault_harness/test_gray_faults.py`: 6 nodes, a network namespace for each
daemon, and a new client with a deadline of 5 s every 0.5 s. Three such clusters shared 4 cores of a 32-core host with a load
average of 50 to 90; stolen time was not recorded. In the starved run, three simulator processes used the same cores too.
"Simulated" is the start of the next term, over 20 seeds.

| Fault | Real | Missed of 30 | Real, starved | Simulated |
| --- | --- | --- | --- | --- |
| Rejected port | 4.0 s | 1 | 3.5 s | |
| Dropped port | 5.0 s | 3 | 5.9 s | 3.8 to 4.8 s |
| Only one replica is reachable | 4.8 s | 3 | 6.6 s | |
| MTU of 1,500 bytes | 4.1 s | 0 | 8.7 s | 3.8 to 4.8 s |
| Expired certificate | 4.3 s | 1 | 4.8 s | |
| Cut from the nodes, with a request | 1.5 s | 0 | 2.8 s | 0.4 to 0.55 s |
| Cut from the nodes, idle | | | | 3.0 to 4.1 s |
| Cut from the service hosts | Requests are unaffected | 0 | | 2.9 to 4.0 s |
| Raft leader's fsync of 0.3 s | 3.2 s | 0 | 4.0 s | |
| 0.3 s of delay toward the store | | | | 5.8 to 7.6 s |
| Only the client is rejected, dropped, or has the small MTU | 0.2, 0.5, 1.5 s; same leader | 0 | 1.0, 0.4, 1.2 s | |
| All agents paused for 2 s | 2.2 s; same leader | 0 of 27 | 2.5 s | Same leader |

## Costs

- A leader that is cut off during a request resigns after 0.39 s; see the review below.
- A slow link to the store first missed the target of 5 s, because it delays the reports too; see the last section.
- Each replica makes one commit, two TLS handshakes and up to ten reads more in a second. Idle, with 3 replicas and 4 nodes, a
  scheduler uses 10 to 13% of a core instead of 0.5.0's 7 to 8.5%, and the store's members together about 30% instead of 25%. Both
  releases ran at once on 2 cores of a host with a load average above 100, so these figures are inflated, and they include all other
  changes since 0.5.0.
- The store does not grow: after 7 idle minutes it used 192 KB, as after the first minute (0.5.0: 152 KB).
- With production intervals the decision doubled the events of a simulator seed (244,000 instead of 119,000 for six seeds). The random
  seeds therefore step it every 0.5 s (161,000), and `tests/simulation/test_leadership.py` uses the production intervals.

## Review

**Resignation during a request.** Release 0.5.0 resigned after about 0.35 s, and its tests demand 0.4 s, or 0.55 s for a cut after
the proofs. The first version of this design added two polls and a follower's survey. Simulated, with 2 to 18 ms for a store call:

| Version | Until the resignation | Runs |
| --- | --- | --- |
| First | 0.455 to 0.6 s | 24 |
| The isolation check wakes the decision, and a follower's first answer waits 0.08 s instead of 0.25 s | 0.39 to 0.415 s | 24 |
| The leader also decides before it reads the reports | 0.385 to 0.405 s | 60 |

The tests have the former bounds again, with little margin: 2 of those 60 runs exceed 0.4 s. A follower's short timeout is safe,
because a count that is too low deposes nobody. The leader's own timeout still covers a retransmission. The real first grant after
a cut came at 1.0 s, with and without gateways (one run each).

**Two bugs.**

- A survey discarded failures that arrived over 20 ms late, and counted those agents as reached. A cut-off leader with busy gateways
  therefore stayed until its connections timed out. A late failure now counts in the next survey.
- A member whose disk hangs completes no sync, so it kept its former latency and was selected as Raft's next leader. A successor
  must now have completed a sync in the latest sample.

**No false failover** occurred on real clusters of 3 nodes, one run each, under a load average above 100: with 10% or 25% of the packets
of nodes, service hosts and HTTP calls lost for 60 s, or with 900 TLS handshakes a second at the leader for 20 s. In the simulator,
one replica never resigned, two changed the leader once for each fault of the leader, and a fault of both deposed none.

**Planted faults.** The tests missed 14 of 21, among them the expiry of reports, an unready successor and a hold-down of 60 s.
Each now has a test that detects it.

**A lost property.** Release 0.5.0 kept a leader that clients called although its followers could not. It is now replaced once.

## The slow link, and the idle cost

| Change | Effect |
| --- | --- |
| The 2 s of confirmation count from the start of the first slow commit. The successor must still have measured since the fault was noticed | A slow link: 3.8 to 5.2 s instead of 5.8 to 7.6 s (simulated, 12 seeds) |
| A follower reads the reports once a second, and at once when a watch shows that the leader needs answers. A stalled watch costs a second, and no safety | A slow link: 3.3 to 4.8 s (20 seeds). An idle follower: 17% of a core instead of 19% |
| A healthy follower is called every 3 s while no fault is suspected | 13% instead of 17% in another run. A broken port: 4.1 to 4.9 s, as before. But a follower whose port had been broken for 6 s could still win an election, in 7 of 60 simulated runs even with an interval of 2 s, and in none with 1 s. **Removed** |

Both versions ran at once on a host with a load average of about 50, where a single replica, which measures nothing, took 9%. The
wrong guess was that the reads dominate: one costs 6 ms there, but a test call 11 ms at the caller and about 17 ms at the server.
The leader still takes 13%, most of it for the heartbeats on which a failover within a second depends.

The 8.7 s of the starved run remain. A replica that is short of CPU time is excused for stalled calls, and each shortage restarts the
confirmation. Counting through those periods would save at most 2 s, and could depose a leader that is only overloaded.
