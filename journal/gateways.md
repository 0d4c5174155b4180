# Gateways

## The problem

One leader held every agent's connection. That bounded a cluster twice: by 20,000 descriptors a process, and by the
leader's one core, of which heartbeats alone took a fifth at 10,000 nodes. The goal is 100,000 nodes. This entry covers
the first part of that: the connections, and a failover that completes. [What remains](#what-remains) lists the rest.

## The roofline at 100,000 nodes

CPU time of one thread, on a VM that was busy with other work (load 40 to 90 on 32 vCPUs), so the figures are high and
vary by a third. The state machine ran without I/O, with 100,000 nodes in 300 pilots. Each node reports every 4 s.

| Work | Each | At 100,000 nodes | Can it leave the leader? |
| --- | --- | --- | --- |
| A heartbeat on a direct connection, everything included | 60 to 70 µs | 25,000 a second: **1.5 to 1.8 cores** | |
| Of that: TLS, a record of 88 bytes (write and read) | 3.4 µs | 0.09 cores; 2.2 MB/s | Yes |
| Of that: `send` and `recv` on loopback | 10 µs | 0.25 cores | Yes |
| Of that: decoding the report | 0.5 µs | 0.01 cores | Yes |
| Of that: `apply_report` | 6 to 7 µs | **0.15 to 0.18 cores** | Only with a decision |
| The rest: the event loop, callbacks, cache misses | About 45 µs | 1.1 cores | Yes |
| A heartbeat in a batch: 24 bytes, decoded | 0.08 µs | 0.6 MB/s | |
| Descriptors | 1 a node | 6 processes or more | Yes |
| Memory of a connection | 38 KiB | 3.7 GiB on each replica's machine | Yes |
| A handshake with P-384, one side | 4.5 ms | 450 s: **over 60 s on 7 cores** | Yes, but not the machine |
| A node's record in a commit | 187 bytes, 1.3 to 2.5 µs to encode | 300 nodes: 56 kB. 10,000: 1.9 MB, and 0.4 s at the 25,000 operations a second that the writer assumes | No |
| The ledger's load: decoding, objects, indexes, invariants | 2 to 3 µs, and 22 to 30 µs | 19 MB, **2.5 to 3.3 s** | To a follower |
| A new leader's hello and first report, with the index | 37 to 47 µs | **3.7 to 4.7 s** | No |

So a direct leader is saturated near 55,000 nodes even without the descriptor limit, and nine tenths of a heartbeat's cost
is not the state machine. TLS itself is small: the guess had been that it dominates, but the cost is one wake-up for each
heartbeat. The load exceeds `leader_timeout_s` (1 s) and reaches `authority_timeout_s` (3 s), so a new leader would be deposed or step down during it.

## The design

`[gateway] process_count` makes each replica start that many child processes. It is 0 by default.

**The replica accepts, and passes the socket.** It already read each ClientHello to find pilots. It now sends every other
socket, with those bytes, to the gateway with the fewest, over a Unix socket. Agents, ports and firewalls do not change, pilots
stay direct, and a refused connection still proves that the replica has exited. The replica draws the serial number,
so "a delayed hello replaces no successor" holds across gateways.

**A heartbeat is compressed, not answered.** A report that equals the previous one but for `clock_s` and `lease_until_s` becomes
a tuple in a batch, every 50 ms. The replica restores the report and applies it as before. So the state machine is unchanged:

- Liveness is still the arrival of the agent's own report. A gateway never repeats one, so a stopped gateway is silence.
- Only the leader renews a lease, under its authority, from the agent's own clock reading.
- The delay makes a clock reading older, and `PeerClock` is a lower bound, so a time can only become earlier, by at most 50 ms.
- After any message but `RenewNode`, the next report is forwarded at once, so no answer waits for a batch. A `Probe`
  also drops a waiting heartbeat, which would otherwise pass for its answer.

**A run's command crosses the link once.** The gateway puts it into each node's `Grant`.

**A failed gateway ends the term.** One whose link closes, or that is silent for `authority_timeout_s`, is killed and
replaced. Its 16,000 agents need over a minute of one core to reconnect, and after `node_timeout_s` their coupled ranks would count as lost.
A follower has connections to them, so the leader resigns. A single replica quarantines them until they are back. Silence is counted
in checks, not in elapsed time, or a pause of the replica would kill all its gateways. A gateway dies with its replica.

| Not built | Why |
| --- | --- |
| `SO_REUSEPORT`, each gateway accepting by itself | Pilots would land on gateways, the kernel's hash has no bound for a process, and a stopped gateway would keep its share of new connections |
| A port for each gateway | Every agent's configuration would name them |
| Gateways that keep liveness and renew leases under a token | It saves at most the 0.17 cores of `apply_report`. But a heartbeat also lifts quarantines, refreshes end times and advances handoffs, and a second process would hold authority |
| Gateways that serve whichever replica leads | A failover would touch no agent, and a machine would hold a third of the connections or all. It needs a certificate that speaks for any node across the network, and times that are anchored across two machines. The new leader's 40 µs a node would remain, and they are the larger part |
| A ledger sharded by partition | Not measured. Gateways met the size with one leader |

None of these was built, so their costs are estimates.

## Measurements

All agents are model agents on real TLS sockets. Each figure is one run: the versions were not alternated three times, and 30
requests give no p99.

### On one machine

`leader_load.py`, 18,000 free nodes, one replica, on the busy VM (load 136 for the first run, 58 for the second).

| CPU time | Direct | 2 gateways |
| --- | --- | --- |
| The leader at rest, of which about 65 ms is independent of the nodes | 321 ms a second | 155 ms |
| The gateways at rest | | 317 ms a second |
| The leader for a request of 300 nodes, with the rest's share | The run timed out | 148 ms; the gateways 140 ms |
| The leader's memory; descriptors | 744 MiB; 18,025 | 109 MiB; 29 |

So the machine as a whole spends more. The gain is that the leader's one thread spends less.

### On separate machines

`scale.py`: 3 machines with a replica and a store member each, 4 service hosts and 12 machines of agents, all of 8 vCPUs and joined by
tunnels that use their cores. Their speeds vary by up to a factor of 2. Every node has one slot and a task. Pilots were started one
by one, because the benchmark's drain of all nodes is one commit (see below). Run A also skipped the list of nodes.

| | 18,000, direct | 18,000, 2 gateways | 99,996, 6 gateways: A | B | C |
| --- | --- | --- | --- | --- | --- |
| Pilots | 100 | 100 | 300 | 300 | 300 |
| All agents connect | 35 s | 29 s | 153 s | 183 s | 151 s |
| The leader at rest | 28% | 17% | 36% | 56% | 54% |
| Its CPU time for a request and its regrowth | 0.56 s | 0.42 s | 0.86 s | 1.31 s | 1.40 s |
| The same, less the rest's share | 0.30 s | 0.27 s | 0.42 s | 0.46 s | 0.46 s |
| The answer to a request for 300 nodes | 0.19 to 0.35 s | 0.19 to 0.26 s | 0.19 to 0.53 s | 0.30 to 0.62 s | 0.50 to 0.84 s |
| The leader's memory | 778 MiB | 148 MiB | 1,022 MiB, with earlier terms | 441 MiB | 419 MiB |
| The gate | Passed | Passed | Passed | Not awaited | Passed |

The same machine led both runs at 18,000, and A and C. Why C is slower than A is not known. In A a gateway took 16 to 20% of a core,
650 MiB and up to 16,802 descriptors, and the replica 641 descriptors. The expected gain was larger for requests: sending and
receiving are only a tenth of their cost.

### A failover at 100,000 nodes

With gateways, the load runs in a thread while the event loop writes heartbeats. The switch interval is 0.2 ms meanwhile, because
the loop waits that long for the GIL after each system call. Pilots are greeted in batches, since their complete allocations are
100,000 credentials. Neither change was run alone, and the load is no cheaper than before.

| | A | B | C |
| --- | --- | --- | --- |
| Agents greeted in a step | 200 | 2,000 | **500** |
| `leader_timeout_s` | 1 | 1 | 3, with `node_timeout_s` 60 |
| Killed | The leader | One of its gateways | One of its gateways |
| The new term starts after | 7.8 s | 8.8 s | 10.3 s |
| The request across it is granted after | 12.3 s | 23.7 s | 18.5 s |
| All nodes are back after | 50 s | **Never: four leaders in a row were deposed** | 44 s, but for 24 nodes that took 54 s |
| Pilots that lost their lease | 0 | 0 | **18** |
| Nodes whose tasks were killed in vain | 0 | Not checked | 0 |

Steps of 2,000 were a wrong guess: the steps' fixed cost looked dominant in A, but the rate rose only from 2,800 to about 5,000 nodes
a second, and a step together with a garbage collection of 0.3 to 0.5 s exceeded the timeout. Steps of 500 were not run with the default
timeouts. In C the pilots' 10 s lease probably ran from the start of the load, and the last pilots were greeted after it. The rule that holds
such a lease while agents arrive did not apply, because no agent is greeted before the pilots. That is not fixed.

### Other failures at that size

- **The replica ran out of descriptors** in B. Agents that start together dial long before they send a ClientHello, and the
  replica held those sockets. Beyond 4,096 of them it now passes a socket on after 0.25 s without one. C had no such error.
- **One call deposed the leader**, in A, and its retries deposed the next ones. By the times in the logs, these were the list of all
  nodes and then the drain of all nodes. The list is now paced above 20,000 nodes, and B and C made it without a failover.
  The drain is still one commit.
- A leader was deposed once while agents connected in A, for a cause that was not traced. Another ended with "no commit for 3.0 s"
  when 200,000 tasks finished at once and etcd's applies took 0.15 to 0.3 s. C's leader was deposed in that phase too, despite its 3 s.

## What remains

This was the state at the time. [warm-followers.md](warm-followers.md) and [replica-heartbeats.md](replica-heartbeats.md) cover the first three items.

**The next bottleneck is the leader's one thread in a failover**: 8 to 10 s until the term starts, and 30 to 40 s of greetings, against a
roofline of 4 s for the state machine. The same thread writes the leader's heartbeat, so any step above a second deposes it. In order:

1. Write that heartbeat from another thread or process. Then the timeout can stay at 1 s, and the steps can be large.
2. Start `node_timeout_s` and a pilot's lease at the greeting of a connected peer, not at the election. Until then a large site must
   lengthen both. The nodes of runs are greeted before the other agents for this reason.
3. Keep the ledger loaded on followers, and take a node's last report from the gateway or spread the greetings' plans and
   allocation changes over fewer steps.
4. Write a few records for a node set. A drain of all nodes, and probably a request for 10,000, needs it.
5. At rest, `apply_report` is about half of the leader's 36%, by the roofline. That was not profiled.

Not measured: real agents through gateways at size, 100 requests a second, waiting jobs and loans, a request for 10,000 nodes, a
restart of all replicas (its 150 s of handshakes exceed the 60 s for which a pilot's lease is held, but pilots' handshakes go first), and a soak. A
gateway sends in order, so a launch with a very large command delays a later `Revoke` on that gateway.
