# The API in its own process

## Problem

The leader's one thread also did TLS, HTTP, authentication and validation, and served the dashboard. A new connection cost it
6 to 9 ms of CPU time, more than the plan of a small request. A list of 10,000 jobs ran as one piece between two plans. In a
prototype at 100,000 nodes and 100 requests a second, 2 ms of HTTP in the leader gave a p99 of 0.23 to 0.83 s, and 0.3 ms gave 0.14 s.

## Options

| Option | Verdict |
| --- | --- |
| A proxy that only ends TLS | Not built. HTTP and validation would stay, and it could not shed [overload](bursts-and-overload.md) |
| An API process with a mirror of the ledger, which answers queries itself | Not built. It needs a follower's memory, and a stale mirror breaks "no answer from a stale state" |
| A front end that calls the routes directly on a small site, and through a socket on a large one | Not built. Nearly all tests would then run the path that no large site uses |
| **One front end, which always calls its replica on a socket pair** | Chosen. A small site pays about 0.4 ms for it |
| The replica accepts, and passes each socket on, as for gateways | Not built. A flood of connections would still run in the leader |
| **The API processes share the listening socket** | Chosen. While none runs, the replica's own front end accepts, so a restart is no outage |

The methods of `Backend` are the whole interface, and their type hints select the decoders, since daemons never unpickle. A body
crosses as the JSON that the front end has validated. The leader encodes the answer, because JSON costs it no more than
MessagePack would. The front end keeps no copy of who leads: an API process outlives a pause of its replica, and its stale name
would send clients back to a deposed leader.

A long list is built and encoded in slices of 1 ms, each of which waits for the user's turn and counts against the share of all
queries. Slices that only paused were not enough: such a call was charged nothing, so a flood of them would have had the whole loop.

## Faults

- A process that has exited, or is silent for `authority_timeout_s`, is killed, which resets its connections, and clients retry. A
  shorter timeout would kill a process that is only starved, in the middle of a burst.
- The other replicas' test call goes to the same port, so a stopped process stalls it. An API process reports its own shortage of
  CPU to the leadership decision. Otherwise overload would look like a gray fault, and move the lead to a replica that fares no better.
- The process gets the listening socket only after it is bound to its parent. One that was still importing would otherwise keep
  the port from a restarted replica.

## Cost and gain

Real processes on a machine of 32 cores, one replica and two nodes. Each figure is the median latency of 300 calls of `list_loans`, which
includes a commit, and the leader's mean CPU time for one. The three values are of alternated runs, in milliseconds.

| | Before | The replica's own front end | An API process |
| --- | --- | --- | --- |
| An open connection: latency | 3.9, 4.0, 2.8 | 4.8, 4.2, 4.3 | 5.6, 5.4, 4.0 |
| The leader's CPU time | 2.1, 2.2, 1.6 | 2.6, 2.3, 2.5 | 2.3, 2.2, 1.7 |
| A new connection: latency | 14.4, 15.6, 10.8 | 16.3, 14.3, 14.6 | 17.5, 15.8, 13.0 |
| The leader's CPU time | 7.6, 8.6, 5.9 | 8.9, 7.8, 8.0 | 2.9, 2.7, 2.2 |

So the hop adds about 1.4 ms to a call. On an open connection the leader gains nothing measurable, because the commit is most of
its cost. The gain is in handshakes, and in what the front end can answer or refuse alone. An API process needs about 80 MB, because it imports
the operations for their signatures.
