# Warm followers

## The problem

At 100,000 nodes a failover took 12 to 19 s to the first grant and 50 s until all nodes were back. It needed longer timeouts, and 18
of 300 pilots lost their lease. After its election the new leader did two things whose cost grows with the cluster:

1. It read, decoded and indexed the ledger: 8 to 10 s.
2. It could use a node only after it had greeted its agent and had a report: 30 to 40 s for all. Meanwhile the timeouts of peers that it had
   not yet spoken to ran from the election.

The roofline of a takeover has neither. It is the claim and one commit (10 ms each), and a round trip to the nodes of the first request.

## The design

**A follower mirrors the ledger** (`store/mirror.py`). It reads the prefix once, and then watches it on every member. A change counts
when two members report the same events after the same revision. That is the rule of reads, since etcd has no checksum on its
database. It also means that the lost machine's member delays nothing, and that a dropped event is noticed. A mismatch, a
compaction or a restored backup causes a new read. A new leader puts a barrier key in its first commit, and waits until its mirror shows it.

**It keeps the nodes indexed** (`NodeIndex`), and the other records decoded. The `Ledger` takes those collections over, and reads only the
nodes with a handoff, a loan or a preferred pilot. The invariants are checked on those, on one node of each owner and on the newest
epoch, which covers each way in which records can contradict each other. A cold start builds the same index, so there is one path.

**A node whose agent is connected to the follower is usable from the start of the term**, if its hello matches its record. The plan may choose
it, and its agent is greeted when a handoff awaits it. Nothing is granted without a report, so this risks only a substitute. Holders
are excluded, because only a report says when they end.

**The other greetings are paced**, and every timeout of a node or a pilot runs from the last of them (`greeted_time_s`).

| Not built | Why |
| --- | --- |
| Greet a few thousand nodes, and plan among those | A request with labels needs particular nodes, and all early requests would hit the same pilots |
| Agents that report to all replicas | It triples the heartbeats to save one round trip |
| Followers that run the state machine on the leader's inputs | Every message would be replicated, and any difference between releases would split the ledgers |
| A watch on one member | When that member is on the lost machine, a new watch first waits for etcd's catch-up loop, which runs every 0.1 s |
| Pilots' costs on followers | Until a pilot is greeted its nodes look idle, so the first seconds' victims are not the cheapest. That waste was not measured |

## Without I/O

`leader_takeover.py`, CPU time at 100,000 nodes in 300 pilots, on a busy VM:

| Part | CPU time | When |
| --- | --- | --- |
| The load | 1.26 s | Before the election |
| The start of the term | 0.009 s | |
| The plan of a request for 300 nodes, and their greetings | 0.019 s | |
| All greetings, reports, allocations and costs | 2.5 s | Spread over 12 s |

That was too optimistic. A ledger from a real run also had 14,000 events, 2,500 runs, 2,000 offers and 3,300 loaned nodes, and its term
started in 0.038 s on the same VM, and in 0.08 to 0.23 s on the machines of the run.

## What the runs found

Each of these was found in a profile or a log of a failover on separate machines. They were not timed singly.

| Finding | Change |
| --- | --- |
| Greetings at 12,000 a second took a third of a leader that was 70% busy, so each iteration of its loop took 50 ms or more. A delayed request needs about ten | For 0.5 s a large cluster greets only what requests need and plans no queue. Then greetings slow to a quarter while requests wait or keep arriving |
| The plan of the queue waited for the last greeting | It waits only for nodes that are not merely owned |
| The term's first garbage collection took 0.13 s, for what the follower had built | The takeover freezes the heap |
| The second leader spent 0.5 s on a new checkpoint of the history. The stored one was inside a batch, where it did not look, so **each failover restarted the history** | The checkpoint stays under its own key |
| A restarted replica made 1,350 model agents in one process shake hands on their event loop, and handoffs quarantined hundreds | The benchmark's handshakes run in a thread |
| One process that sent 40 requests a second fell behind after a failover, missed its own timeouts, and never caught up | The benchmark sends from four |
| After a restart of all head machines, 300 to 1,000 requests were pending at once. A plan took 0.5 to 3.3 s without I/O, so ten leaders in a row were deposed, and 1,693 requests were not granted | Above 64 pending requests, further ones enter a few at a time (`urgent_intake.py`) |

## At 100,000 nodes

`head_faults.py` during `scale_shift.py` on separate VMs: three head machines of 8 vCPUs with six gateways each, 300 pilots with every slot
busy, 1,000 waiting jobs, thousands of loaned nodes. Each fault stops all daemons of one machine. No pilot lost its lease in any run.

| | A, `f708881` | B, `28aa99f` with uncommitted planner changes |
| --- | --- | --- |
| Requests a second | 8 | 15 |
| Timeouts | The defaults | `heartbeat_interval_s` 10, `node_timeout_s` 25 |
| Faults | 5 pauses, 4 of them of the leader | 6 pauses and a new disk, 5 of them of the leader |
| From the fault until the claim | 0.20 to 0.28 s | 0.24 to 0.27 s |
| From the claim until the term starts | 0.08 to 0.24 s | 0.11 to 0.15 s |
| From the fault until a request that was sent after it runs | Not measured | **0.72, 0.75, 0.84, 0.88 and 1.03 s** |
| The same, when only the store's leader stops | Not measured | 1.07 s |
| The requests that overlap a fault | | p50 0.84 s, maximum 4.0 s, of 131 |
| The gate | Not completed | Passed |

So the failover's target of 1 s is met in four of five, and the p99 of 0.6 s is missed at this size. The detection takes as long as at 8,000 nodes.
The rest is a leader that is near its limit: its p99 without any fault was 0.36 s at 20 requests a second. B's longer timeouts were chosen
to lower the cost of heartbeats, not for the failover. The slower greetings during a stream of requests came after B, and were not
measured at this size.

## What remains

- **The half minute after a failover is slow.** In B the median start latency was 0.4 s instead of 0.08 s, with peaks of 2 to 5 s. The faults came every 34 s,
  so the leader was always greeting. Other peaks came 5 and 62 s into a term, when the store's hashes are first compared and its history is first
  compacted, and while the former leader read the ledger again. None of that was profiled.
- The 0.1 s of the term's start is the owners, events and loans, which a follower decodes but does not link.
- A former leader needs seconds to read the ledger again, and then 2.5 to 10 s for one garbage collection. If every replica has just led, a term waits for that read: once 14 s.
- A restarted replica needs 140 s for its handshakes. A cut of the network, a lost rack and a restart of all head machines were run only at 8,000 nodes.
