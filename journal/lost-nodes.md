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
after the last proof. An early test, 52 ms after the question, now reads `tcpi_unacked` and probes only the nodes that have not
acknowledged their `Revoke`.

## Which side is cut off

An unacknowledged probe looks the same if the leader is the one that is cut off. Substitutes would then be fenced in the ledger, and
the next leader would empty them for nobody. So the leader first probes a sample of 16 nodes. Five answers, usually within a
millisecond, confirm the quarantine. If 12 are unacknowledged after 0.25 s, it resigns. The same check runs if a rank has not started
0.25 s after the commit, so a leader that is cut off after the proofs lets its successor send the Grants in time.

A first version also let a leader without any report resign. With all nodes down, the three replicas would then have resigned in turn,
and left a request without a leader to refuse it. The sample now has only nodes that have reported in this term.
