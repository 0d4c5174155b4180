# The reconnect storm

## The problem

Agents keep a connection to every replica, so a failover needs no handshake. A restarted replica needs one for each
node. They ran on the event loop, 16 at a time, in the order of the kernel's accept queue. Nobody had restarted all
replicas under load, so that came first: 10,000 model agents on 10 machines, 100 pilots, all slots busy, a request
about every 1.5 s, replicas on machines of 8 cores.

Reconnecting took 70 s. The guess had been that requests would suffer, but they were granted within 4.4 s, from the
first 300 nodes that were back. **The pilots suffered.** They waited in the same queue as the agents, so 84 of 100
lost their 10 s lease. Their replacements waited there too, nobody renewed the nodes, and 771 nodes had their tasks
killed for no request. The gate still held.

## Options

Each column is one run of that set-up; the versions were not alternated. The virtual machines' speeds vary by up to
a factor of 2, so only the large differences mean anything. Their OpenSSL configuration selects P-384.

| | On the event loop | **Threads, pilots first** | A relay for each 1,000 agents |
| --- | --- | --- | --- |
| First start, until all nodes are free | 70 s | 14 s (12 to 21 s in later runs) | 4.5 s |
| The leader is killed: slowest request | 2.8 s | 1.8 s | 2.0 s |
| All replicas are killed: slowest request | 4.4 s | 5.0 s | 3.9 s |
| The same: from the new term until all nodes are back | 70 s | 22 s | 1 s |
| The same: pilots replaced; nodes killed in vain | **84; 771** | 0; 0 | 0; 0 |
| Leader in steady state | 27%, 717 MiB | 19%, 455 MiB | 21%, 111 MiB |
| Start latency of 40 requests, p50 / max | 0.29 / 0.35 s | 0.21 / 0.43 s | 0.24 / 0.32 s |
| One relay is killed | | | 1,000 nodes quarantined for 5 s |

**The relay tier** (commit `cf5870c`, removed in `019ad46`) won on reconnection and memory, and was still rejected.
Direct connections meet every target, and the relay costs:

- A daemon whose certificate speaks for any node. An agent's speaks only for its own.
- A failure that takes a whole rack from the leader, or else a second relay for each rack and a protocol to choose.
- The read budget for each agent, which would have to move into the relay.

It did not lower the leader's CPU time, because it forwarded each heartbeat singly. Its handshakes used the same
threads, on 40 cores instead of 8, and there were a third as many.

**Session resumption** was measured in one process and not built. The server's CPU time for a handshake was 3.1 to
5.4 ms in full, and 2.7 to 4.2 ms resumed (3 x 200 each, on a busy machine): TLS 1.3 repeats the key exchange, which
is most of the cost. And a restarted server resumes nothing, because Python's `ssl` cannot store ticket keys.

**Pinning a cheaper group** would gain a factor of 3 here, but overrides a site's cryptographic policy.

**Longer leases** would hide the pilots' wait at one size, and delay every real failover.

## The design

- `transport/tls_layer.py` runs an `SSLObject` between uvloop's TCP transport and the protocol. uvloop's own TLS
  cannot adopt a connection whose handshake ran elsewhere. OpenSSL releases the GIL, so threads suffice. The layer
  also has no read buffer for each connection, which is probably the 26 KiB a node that it saved.
- The listener accepts at once and orders the *steps* of handshakes: pilots, then HTTP clients, then agents. A silent
  peer holds no slot, so the timeout for slow handshakes is gone. The order needs the peer's role before its
  certificate is read. A second port would have changed every site's configuration, so pilots say it in the TLS
  server name. Threads and order were built together and not timed singly; the order is what protects a replica
  with one core.
- Agents start no thread, because they fork.
- A replica with queued handshakes waits 1.5 leader timeouts before it claims the lead.
- A new leader greets 200 agents in each step, so that its heartbeat does not wait for 20,000 of them. The request
  across a failover took 1.8 s before and 1.9 s after, so at 10,000 nodes this is only a precaution.

## The same fault in the pilot

With two pilots, of 8,570 and 1,430 nodes, both service hosts were killed. The larger pilot's replacement needed
more than `node_timeout_s` for its handshakes, took the nodes that it had not reached yet for unreachable, and
released them: **3,882 nodes were killed in vain**. Silence now does not count while handshakes are queued. The same
run then lost none.

## Second round: slack for the leases

At 19,500 nodes a restart of all replicas had still cost 5 pilots their lease, and at 10,000 a restart of everything
had renewed the last node after 25 s of 30. Both were repeated with model agents on 10 machines, 100 pilots on 4, and
a store member and a replica on each of 3, all of 8 vCPUs. Each daemon was down for 1 s. The model agents logged what
was left of their lease at each message. There were four causes, and only the first had been suspected.

| Cause | Evidence | Change |
| --- | --- | --- |
| The kernel's accept queue overflows, and has no priorities | The loop accepted 64 connections an iteration, and created an `SSLObject` for each at once | 256 an iteration; the object is created in the handshake's first step (`017d362`) |
| Half-open connections | 113 agents were still away after 90 s. `ss` showed their sockets established since the kill, with the ClientHello acknowledged and no socket at the other end: the reset was lost. Keepalive began only after the handshake, whose timeout is 120 s | Keepalive from the dial on (`017d362`) |
| The leader counted its own deafness | 9 leases expired exactly 10 s into the term | An unconnected pilot's lease runs from the last agent's first report, up to 60 s into the term (`8351905`) |
| The store's members loaded one after the other | The first to pass its gate stopped answering surveys, so the second waited 5.8 s and then loaded for 4.4 s itself. The term began after 15.4 s | A member stays in its gate for 0.6 s after its decision (`c0ccab9`) |

| Restart, in the order of the runs | Without | With |
| --- | --- | --- |
| Everything at 10,000 nodes: the new term | 6.5, 11.0 s | 6.3, 6.8, 8.3 s |
| The same: the least lease that was left | 14.1, 9.1 s | 13.8, 11.8, 11.8 s |
| Overflows of a replica's accept queue at 10,000 nodes | 3,000 to 8,000 | 0 in two restarts, up to 1,500 in a third |
| All replicas at 19,500: pilots' leases that expired; nodes away after 76 s | 9; 113 | 0, 0; 0, 0 |
| Everything at 19,500: the new term | 15.4 s | 11.8, 11.8 s |
| The same: the least lease that was left | Expired | 4.0, 3.8 s |

At 10,000 nodes the two versions alternated on one cluster whose store kept growing, and "without" lacks only the faster
accepts and the gate's delay. At 19,500 it lacks all four, and is another run. The changes were not timed singly. The gate's delay
costs 0.6 s when etcd loads quickly, and gains only once its log is large. The accept queue still overflows at 19,500 nodes, 25,000 to 33,000 times a
restart instead of 45,000 to 63,000, so there the pilots depend on the held lease.

What remains is work: etcd loads its log, the leader the ledger, and 100 pilots start and shake hands with their nodes.

| Rejected | Why |
| --- | --- |
| A default `node_lease_s` of 60 | During a rolling upgrade an old pilot would requeue a task after 35 s, while a node that a new leader had renewed ran it for 60 |
| An agent that extends its lease while no replica answers | It cannot tell an outage from its own partition |
| Pilots on the HTTP port, which has its own accept queue | Firewalls that follow the manual would block them, and a flood of clients would delay them |
| Handshake threads of a lower priority, to let etcd load | A preempted thread that holds the GIL would stop the leader |

## Loose ends

- In the first run, 121 nodes stayed quarantined for 48 s after a plain failover. The likely cause is connections that
  an overflowing accept queue (4,096 here) had dropped, whose retransmissions had backed off. The dialer now sets
  `TCP_USER_TIMEOUT` before the handshake, and the listener drains its queue. It was not traced.
- A busy leader completed 250 to 450 handshakes a second, and an idle one 500 to 850; 7 threads could do about 1,400.
  Each step needs two iterations of the event loop. With 6 steps in flight for each thread instead of 2, one run gave
  450 against 330, which is within the machines' variation.
