# The time that a gray fault costs a request

## Problem

Under faults without rest, [2,237 of 2,250](short-deadlines.md#3000-requests) requests with a deadline of 5 s were granted. No single fault caused a
miss. Several cost 2 to 4.5 s each, the default grace takes 1.25 s, and the faults overlap. So each fault was timed alone: 12 idle real nodes,
a request every 0.4 s, and 7 s of the fault. All runs had 4 cores of a shared host, and most were made once. Stolen time was not recorded.

| Fault of the leader | Slowest answer before | After | Change |
| --- | --- | --- | --- |
| It runs for 10 ms of every 100 | 2.1 s, for as long as it lasts | 0.3 and 0.4 s | Its heartbeat process reports the starvation, and a follower claims the lead |
| Its API process is stopped | 3.0 s | 0.1 s, and by design 0.4 s | The replica asks `waitid` whether a silent child is stopped |
| Packets above 1,500 bytes are dropped | 4.5 s | 0.9 to 1.3 s | A test call fails after 0.5 s if it needs retransmissions, and a waiting client ends the confirmation |
| Its port is dropped | 1.8 s | 0.8 s | The same |

## Starvation

| Evidence | Verdict |
| --- | --- |
| The delay of the leader's event loop | Not built. A loaded leader has it too, and so would its successor |
| A part `cpu` in the replicas' ranking | Not built. The starved leader would have to read, confirm and resign at a tenth of its speed |
| **The heartbeats that its child process fails to send** | Built. That process has the same work in every replica |

A replica that exhausts a CPU quota delays its heartbeats too, so starvation also needs less than 30% of a core. A follower acts only if it hears the
third replica regularly, which clears both of them.

## A broken path

A stalled test call proved nothing about a busy leader, which was therefore excused. Retransmissions do, because a busy process's kernel
acknowledges. A client's long poll at a follower now starts a test call at once. The client only shortens the wait: both followers must fail, and
the successor must have failed no call for 3 s, so that loss on all links seldom moves the lead. Limiting every listener's segments to 1,220 bytes
would remove a mismatch of jumbo frames altogether. It was not built, because the harness drops aggregated packets and could not show the gain.

**Equal loss does move the lead.** With random loss on all three HTTP ports in a network namespace, three waiting clients and a loaded
host, the leader resigned 1 and 2 times a minute at 10%, 3 times at 15% and 1 to 2 times at 20%. Before this rule it resigned in none of three
such minutes. Most reports named a lost SYN. At 10% all 483 requests were still granted.

A single lost SYN fails a call, so two failures coincide by chance. What tells loss from a broken path is that its failures end again.

| Option | Verdict |
| --- | --- |
| Remember any failure of the rival for longer | Not built. It delays the reaction to one machine's fault that follows another's |
| Require several failed calls in a row | Not built. Each costs 0.5 s, and three are almost the confirmation |
| Send several calls at once | Not built. A leader that is only busy would get more handshakes |
| **No shortcut to a rival whose calls from both others have failed for under 3 s within 3 minutes** | Built. One caller does not suffice, because a lossy leader or third replica would make every rival look lossy |

| Equal loss | Before | After |
| --- | --- | --- |
| Resignations in 2 minutes at 10% and at 20%: real replicas, two requests a second, one run each on a loaded host | 1, 12 | 0, 1 |
| Resignations an hour if 2%, 10% and 30% of the calls fail: the decision alone on virtual time, means of five hours | 2, 62, 273 | 0, 0.4, 0.2 |

All 960 requests were granted. One broken replica is replaced as before: the first grant came after 1.4 s with a dropped port, and 1.5 s with a small MTU.
The first failures of a shared loss look like one replica's fault, so they can move the lead once. The cost is that a replica that has restarted within 3 s
counts as lossy too. If both followers do, a broken leader stays for the confirmation.

**That cost was too high.** Under faults without rest, nearly every replica has had a brief failure within 3 minutes. At `3bbdc90a`, 16 of 2,251 large requests
were missed, against 6 of 3,000 before, and each of the four that were read overlapped a fault of the leader's port or MTU. That run shared the machine with other
tests, so the rule is the likely cause and not a proven one. It now takes three brief failures in 90 s, of both the leader and the rival. On virtual time that gives 1.8, 1.4 and 1.6
resignations an hour at 2%, 10% and 30%, where the former rule gave 0, 0 and 1.6 with the same seed.

## What the loaded runs found

They had 40 busy nodes, as in `test_continuous_faults.py`, and a few kinds of faults.

| Cause | Change | Gain |
| --- | --- | --- |
| A slow answer tripled the timeout of the next poll, and with it `TCP_USER_TIMEOUT`. A connection that had timed out was then opened again | Only the wait for the response grows, and the client moves on | Seven gray faults of the leader and the store: 108 of 110 granted, and then 130 of 130 |
| If the client's own firewall drops a request, the kernel's timeout starts again at each retransmission of the server: 2.7 s instead of 0.75 s | The client reads `TCP_INFO` after the timeout | The slowest of 50 requests: 3.9 s, and then 2.2 s |
| A mount hung during the grace, after the node's lookup. 4 of 6 misses in 450 requests, two of them with a slow disk | A clean node repeats a lookup that is 0.5 s old before the commit | 1 of 2 misses in the next 600 |

**Wrong guesses.** The store needed no change. With a small MTU or 10% loss, its leader steps down by itself, and a request loses under 2 s. A
reset of one member's connections followed by a small MTU of the next leader cost none of 90 requests, so the outage of 8 s was not reproduced.
And a leader that is cut from the store was once replaced after 2.9 s instead of 1 s. The guess, that it counted as computing, was false in six traced cases.
A follower counts at most 0.1 s of silence for each read, so a slow store explains it. That rule stays, because such a store also slows a healthy leader.

## A late `AsyncClient`

Against servers that never answer, beside 40 busy loops on one core, with deadlines of 2 to 3 s:

| Version | Late answers of `AsyncClient` | The latest |
| --- | --- | --- |
| Before | 6 of 63 | 0.36 s |
| The connection is closed after the answer, because closing it wakes the server | 9 of 63 | 0.09 s |
| No new poll in the last 0.25 s | 0 of 64 | |

The cause was TLS handshakes on the thread that must answer. The blocking client has them on other threads. A handshake that began earlier
can still be in the way: when other tests took most of that core too, 4 of 64 answers were up to 0.28 s late.

## Result

`test_continuous_faults.py` with one cluster on 4 cores instead of 8, at load averages of up to 130. Every run passed the gate.

| Version | Large requests granted | Burst requests granted | Misses |
| --- | --- | --- | --- |
| The first table's changes | 279 of 279, and 444 of 450 | 224 of 224, and 252 of 252 | Five in which a mount hung during the handoff, and a stopped agent |
| `3e5b593d` | 598 of 600 | 392 of 392 | A mount that hung after the last lookup, and two ranks that confirmed their starts late |
| `b59ba7ad` | 598 of 600 | 448 of 448 | A leader that was cut from a slow store, and a hung lookup for which a new leader had no timeout. It now has one |

So **the target of 100% is still missed**. These samples are too small to prove a gain over 99.4%.

## What remains

A node that fails between its last answer and its rank's start. If TCP shows it, the request is granted without that rank. If its agent is stopped or
its mount hangs, the request is `unavailable`. Calling that `granted` would only rename the miss. A cure must give the rank another node after
the commit, with proof that the first will never start it, and a grant's nodes would no longer be final.
