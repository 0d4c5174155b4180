# Bursts and overload

## Problem

On 1,000 real nodes, 100 small requests at once took about 2 s. With too little CPU time most were `unavailable`. At ten times the
rate that the leader could serve, nothing bounded the backlog, and thousands of answers came after their deadlines.

All figures are from `benchmarks/burst.py` on one machine of 32 cores, with a deadline of 5 s. Bursts ran on 1,000 real agents, and
the overload on 4,000 model agents. Other changes to the planner and the handoff went in between the rows.

## A burst

The guess was the planner, whose time grows with the pending requests. It was wrong: the state machine needs 80 ms for the whole
burst, and the median request waited 1.6 to 2 s until it was planned. The time went to the client.

| Cause | Change | Gain |
| --- | --- | --- |
| Each call that was 0.1 s old opened a long poll at one follower, and later at the other: up to 200 more handshakes | A client's calls share one poll | Not timed alone |
| Each request read the clock first | Requests within 0.25 s share a reading | Not timed alone |
| HTTP/1.1 needs a connection for each open request, and a handshake costs the client 3 to 6 ms | An `AsyncClient` sends the requests of one iteration of its loop as one call, whose answers are streamed | The client's CPU time for 100 requests, after the two changes above: 0.75 to 0.82 s, and then 0.10 to 0.12 s |
| Each request waited for [a read of the store](quorum-check.md) and for its own check of the program | Both are part of the first step | The median time until the plan: 0.23 s, and then 0.09 to 0.12 s |

The batch is beneath the retries, so each request keeps its deadline, redirects and failover, and an older server gets single calls. One
answer for the whole batch would have been simpler, but a short deadline would wait for a long one. aiohttp has no HTTP/2, and a WebSocket
would need its own timeouts and relay. The threads of a blocking `Client` and separate commands still make a handshake each.

| Start latency, s | Before | With the client's changes and the API process | With all |
| --- | --- | --- | --- |
| No fault: p50; p99 | 1.81; 2.26 | 0.47; 0.62 | 0.49; 2.00, while the host stole 0.26 cores |
| The leader's machine stops within the burst | 1.65; 1.90 | 1.11; 1.50 | 0.91; 1.21 |
| Beside 24 busy loops: no fault; the failover | 1.72; 1.89 and 2.40; 2.68 | 0.50; 0.67 and 1.17; 1.75 | |
| Beside 96 busy loops | The gate failed: 392 of 624 answers were late | | 0.32; 0.58 and 2.00; 3.59 |
| The leader's CPU time for a request, with its idle work, ms | 18.2, 17.0 | 10.2, 10.5 | 13.3, 8.8 |

What remains is mostly the nodes' time to kill and to start, as in a [storm](light-storm.md) of the same 330 nodes.

## Overload

The former intake let 4 more requests into the plan after each step, whatever the leader had yet to finish, and refused none. Now the
requests in flight share a window, weighted by their nodes. It holds a burst, so overload leaves the ledger as it is at the peak. A
request that waits for nodes, for its grace or for its notice leaves the window, because it costs little and could block others for minutes.

The rate of the queue is measured, from 1 s after it has formed. So no estimate can refuse a burst that fits the window, also on a
starved host or after a failover.

| How a request is refused | Granted, of the peak rate | Until a refusal: p50; p99 |
| --- | --- | --- |
| Never | The gate failed: 9,719 answers were late | |
| As a run in the ledger | Not built. At an estimated 0.6 ms, nine refusals cost most of a grant's 7 ms, and they would push real runs out of the history | |
| With an error, and no record | Not built. A delayed copy or a retry could then start the command of a refused request | |
| In a compact record of the next commit | 96 of 148 a second: 65% | 0.63; 2.87 s |
| **The same, but the front end asks about many at once, and reads the clock itself** | 119 of 131 a second: 90% | 0.27; 1.65 s |

In the fourth row each refusal still cost the leader about 0.24 ms, for a reading of the clock and a call. The front end screens only users who
have a queue, so nobody else waits for it. The requests that have passed count as waiting. Otherwise a whole batch would pass whenever
the queue had space for one. The slow refusals are those of the first second, before the rate is known.

## Limits

- **A flood of handshakes keeps out its own address.** Until its handshake has ended, a client sends the same bytes as the flood, so any rule that
  bounds the one refuses the other. Closing the oldest stalled handshake would raise the rate that the flood needs, but would repeat the work of a
  cold start, in which thousands of slow agents share a host. Faster than the kernel's queue is read, a flood keeps out all addresses.
  Open connections are not affected, and the flood no longer runs in the leader of a large site.
- **A client that gets no CPU time answers late.** The SDK ends its wait up to 0.25 s early, but cannot run while its process or its event loop
  is stalled. The one late answer that had been seen was of an `AsyncClient`, whose own handshakes stalled its loop for 0.6 s in a burst. That cause
  is gone, but it was never shown to be the cause of that answer.

Two others were not limits. With an advance notice, the client's margin was a twentieth of the deadline, and the nodes' only a twentieth of
the time after the notice, so a command could start after `unavailable`. Both now use the latter. And a client behind a load balancer had no
other replica to ask about a frozen leader. It now asks its one endpoint again.

## A burst that meets an outage

The promise check sent 150 requests from one `AsyncClient` into a failover, on starved cores. Twice, 149 were `unavailable`, up to 2.3 s late. A reading of the clock
that took over 0.25 s was shared with nobody, so every request then made its own read and TLS handshake, and those timed each other out. Now a reading serves every call that
began before it expired, and the waiters add one read in each 0.25 s. One run of each version, with 20 nodes on 2 cores and a deadline of 10 s:

| All schedulers stop for 3 s | Before | After |
| --- | --- | --- |
| Before the clock is read | 843 connections, 1 of 150 granted | 32 connections, all granted |
| After it is read | 312 connections, 64 granted | 310 connections, 90 granted |

In the second row the rest were refused in time. The retries of a batch have separate backoffs, which presumably cause those connections; that was not changed.
