# Telling a lost node from a slow one

## Problems

- A node that could send but not receive for 3.4 s was granted, and its rank never started. Any report counted as the answer to a
  `Probe`, so its heartbeats did, and they also ended its quarantine.
- A request whose victims were down took 0.77 s at the 99th percentile, against a target of 0.4 s. Of that, 0.5 s was a timeout.
- A leader that was cut from the nodes resigned after 1.5 s, and 4 of 1,000 requests with a deadline of 5 s were refused.

## A proof is a round trip

`Probe` and `Revoke` carry the cluster time of their sending, and each report repeats the highest one. A time instead of a counter
needs no state on the leader, and also gives the proof's age. The announcement's time is the first nonce, so a failover costs no
further round trip. `LeaderLink` repeats it, so the fence is unchanged, and a gateway forwards it as any changed field.

A new epoch in a report also proves a round trip, but not for a clean node, a node that was fenced before the request, or a proof that
comes seconds after its `Revoke`. An agent of 0.3.1 has no field that the leader could make it repeat, so its reports count as before.

A node can still fail between its last round trip and its `Grant`. With proofs of up to 1 s, 6 of 4,200 ranks on separate machines never
started, and 5 of those nodes had failed 0.27 to 0.53 s before the commit, while the request waited for a slow one. A proof is now repeated
if it is older than 0.1 s plus 1 ms for each node, and at most 1 s. So a storm, whose proofs are as old as its kill step, pays nothing. The
repetition is left out in the last 1.5 s before the cutoff, when no substitute could follow it.

## Silence does not say why

| Option | Verdict |
| --- | --- |
| A shorter `substitution_timeout_s` | A stall of 0.1 s in one agent is ordinary on a busy machine, and each would empty a node for nobody. Not built |
| Spare victims for every request | Kills for nobody when nothing fails. Not built |
| `TCP_USER_TIMEOUT` of 0.1 s | One lost packet would close the connection. Not built |
| **Ask TCP whether the probe was acknowledged** | Chosen. The kernel of a slow, stalled or stopped agent acknowledges within 40 ms, and a machine that is down or cut off in either direction never does. It needs nothing from the agent, so it works with 0.3.1 |

The end of the connection, in the replica or in a gateway, compares `tcpi_bytes_acked` before the probe and 75 ms later. The probe is
also a second segment behind the `Revoke`, which lets TCP repair a single loss without its 200 ms timeout. A stopped agent keeps the
timeout of 0.5 s on purpose: nothing tells it from a stalled one.

The first version probed only after 30 ms without progress, since probing 300 busy agents would slow every storm. So the test began
after the last proof. An early test, 45 ms after the question, now reads `tcpi_unacked`, probes only the nodes that have not
acknowledged their `Revoke`, and gives them 50 ms.

That a live kernel always acknowledges in time was a wrong guess. On VMs of 2 cores, whose network runs in a process, the release of 6 GiB
delayed an acknowledgement beyond 75 ms, and 1 of about 900 requests emptied a node for nobody. A node that has answered and is emptying now
keeps the long timeout. One that stalls so before its first answer can still cost a substitute.

## Which side is cut off

An unacknowledged probe looks the same if the leader is the one that is cut off. Substitutes would then be fenced in the ledger, and
the next leader would empty them for nobody. So the leader first probes a sample of 16 nodes. Five answers, usually within a
millisecond, confirm the quarantine. If 12 are unacknowledged after 0.25 s, it resigns. The same check runs if a rank has not started
0.25 s after the commit, so a leader that is cut off after the proofs lets its successor send the Grants in time.

A first version also let a leader without any report resign. With all nodes down, the three replicas would then have resigned in turn,
and left a request without a leader to refuse it. The sample now has only nodes that have reported in this term.

## Measurements

`benchmarks/lost_victims.py` cuts off 5% of a request's nodes just before it is sent. All figures are start latencies of real processes.

300 of 1,000 nodes on 32 cores at `8b09b83`, in three alternating runs with and without the early test. It then began after 52 ms and
waited 75 ms. A stopped agent gets the timeout that every silent node got before, so that row is also the figure without TCP's evidence.

| Victims | Requests in a run | Median in each run | Maximum |
| --- | --- | --- | --- |
| No fault | 2 | 0.23, 0.24, 0.23 s | 0.33 s |
| Agents killed | 2 | 0.25, 0.25, 0.24 s | 0.27 s |
| Agents stopped | 2 | 0.79, 0.77, 0.77 s | 0.82 s |
| Cut off | 14 | 0.36, 0.35, 0.34 s | 0.39 s |
| Cut off, without the early test | 14 | 0.39, 0.35, 0.35 s | 0.42 s |

The early test gained nothing measurable there. It was then shortened from 127 to 95 ms, and that change was not timed by itself.

75 of 250 nodes on a VM of 8 cores, at `96ff160`:

| Victims | Requests | Median | 99th percentile | Maximum |
| --- | --- | --- | --- | --- |
| No fault | 10 | 0.26 s | | 0.39 s |
| Agents killed | 10 | 0.33 s | | 0.44 s |
| Agents stopped | 10 | 0.87 s | | 1.33 s |
| Cut off | 300 | 0.38 s | **0.52 s** | 0.57 s |

**The target of 0.4 s is missed.** A cut costs about 0.12 s on both machines: the test, another commit and the substitutes' kill. The rest
is the storm itself, which with 31 agents on each core reached 0.39 s without any fault. Linux's delayed acknowledgement keeps the test from
falling far below 90 ms, so the target needs a storm whose own tail is below 0.28 s. One agent on each machine was not measured.
