# The planner: demands, counts on a timeline, and a reconciler

## Problem

Twelve outside scripts showed the planner of 0.3.1 refusing feasible requests and killing for nobody, and a 70-line random driver
found a needless kill in 24 s. The faults had one source. A decision was a flag on a node (`claimant`, `reclaim_time_s`, `home`)
without its cause, so every way in which a cause could end needed its own undo, and five allocators each had their own meaning of
"available". [planner-checker.md](planner-checker.md) compares both planners on the same traffic.

## Nodes or counts

The first question was what a plan gives to a demand that does not start now: a reservation, an advance notice, a request that waits
for a walltime, the head of the queue. The options were compared by working through the twelve scripts; only the last was built.

| Option | Why not |
| --- | --- |
| One claim on each node, as in 0.3.1 | A node cannot serve a short request now and an advance notice in an hour |
| A list of bookings on each node | Exact, but a reservation then names nodes that a job could have used while others would do. The head's booking is as large as the job, so every plan reads tens of thousands of nodes |
| A maximum flow at each instant | Exact for one instant only. A demand keeps its nodes, so the flows of two instants can disagree, and no quota for the choice of victims follows from them |
| **Counts by pool on a timeline, and named nodes only for what is reclaimed or about to start** | Greedy, so it needs the repairs below |

A pool is a set of nodes that no present demand can tell apart. Without labels there is one pool and a plan is arithmetic. The same
`Timeline` class answers for urgent requests (a pilot keeps `min_nodes`) and for the queue (it keeps `nodes`). The headroom,
reservations, backfill, loans and extensions are then all the one question "how many are free during this interval".

The plan's purity paid off at once: the dry run is `compute_plan` with one more demand, and cancellation has no code. A node is
fenced only in the step of a plan that still meets its demand, which is the whole of "no kill without a beneficiary".

## What greedy booking got wrong

The first version passed 196 of the oracle's first 200 seeds. The failures by round, with an oracle that was corrected and made
stricter in between:

| Change | Failed seeds |
| --- | --- |
| First version | 116 of 4,000 |
| Requests with `min_nodes` are enlarged in another order too; a rack with a late node is left | 67 of 4,000 |
| A pilot's floor can move between pools; late nodes are used before another handoff's; the ends of one owner count as one instant | 12 of 3,000 |
| Reservations can move between pools too; a request counts against one reservation only | 13 of 6,000 |
| A request with late nodes passes requests that can wait; no surplus is reclaimed if other nodes end soon | 6 of 6,000 |
| With a stricter oracle: a reservation makes room for an open handoff; victims of an advance notice end together | 6 of 3,000 |
| Not kept: requests are reordered also when one would give up nodes that it has emptied. It fixed one seed and broke another | 6 of the same 3,000 |

- **A pilot's minimum is not on particular nodes.** It was first attributed to the least contended pools, with the argument that only
  incomparable constraints break that. `--same-label` makes every two racks incomparable. `Timeline.make_room` is the augmenting step
  that the flow would have given for free, and it later served reservations as well.
- **Two handoffs took each other's nodes for ever,** in 2 of 4,000 seeds: each preferred the other's emptying node to its own late one.
  It was the only failure that would have stopped a leader, and no scripted test had two requests with slow nodes.
- **The nodes of one run end microseconds apart.** A waiting request became feasible at the first report, with the help of a victim that
  the second report made needless. Ends within 0.25 s now count as present.
- **A pilot moved its own minimum onto reserved nodes,** by releasing its idle plain nodes and keeping those with GPUs. Letting the
  reservation override the minimum would break one promise for another, and a release cannot be refused. Such a pilot is now not asked to
  release. A third-party pilot that releases unasked can still do it.
- **The bookings are made afresh in each plan,** so an arrangement that a reordering found was not always found again. In one of 10,000
  seeds two arrangements alternated for ever. Requests are now booked in the order of their previous starts instead of their age. That
  ended the loop, and left the other failures as they were (17 of those seeds against 18).
- **Many later failures were the oracle's.** For instance, it called a node idle that a starting job
  held while its other nodes emptied.

## Slow or dead

0.3.1 quarantined a node that was not clean 0.75 s after its SIGKILL. Now only silence does that. For a node that answers:

| Rule for a substitute | Verdict |
| --- | --- |
| Never | A hung victim refuses a feasible request |
| 10 s before the deadline | Right only if the substitute is fast, and victims of one pilot tend to be alike |
| Halfway from the SIGKILL to the cutoff, or at once if the agent predicts a miss (kept) | The substitute gets as long as the first node had. A node that needs 60 to 100% of the time costs one needless kill unless it predicts |

One round of substitutes is not enough: with a fifth of the nodes slow, 12 of 60 substitutes are slow too. Unlimited rounds empty the
whole cluster if all victims are too slow. The first limit was 2N + 1 nodes. The oracle found requests for one node that a fourth try
would have met, so it is 2N + 8.

## Lost nodes and the head

0.3.1 planned the head with usable nodes only, and lent nodes until a second, optimistic time. An agent's restart could therefore let a
job of six hours pass the head. Now a node that was quarantined less than 60 s ago is in a pool of its own, which only the head and a
waiting request may count on. It costs up to 60 s of idle nodes when the node is really dead, where 0.3.1 backfilled at once. Loans are
protected from a failure for 60 s instead of `outage_limit_s`, and `max_loan_s` bounds the harm after that.

## Nodes that a pilot no longer needs

The queue's timeline counts a node that a request took from a pilot as that pilot's until its walltime ends. The pilot kept that
preference after a resize or a regrowth on other nodes, so a job was planned 12 hours late, and a later one took its nodes.
Counting each pilot's shortfall in the timeline would have needed the same rule in the offers and in the booking of imminent
requests. Each plan of the queue now first drops the preferences beyond the shortfall, and keeps the nodes that return first.
With 400 seeds of `python -m tests.planner`, no check failed before or after, and the lost work was 143,880 and 143,361 slot-s.
The oracle had not found the fault.

## Stored form

The states are typed in memory and flat in the store, in the format of 0.3.1. A tagged union would have been a second format with a
migration, and a replica of 0.3.1 could not have led during a rolling upgrade. The cause has a new field, because 0.3.1 fails on a
`claimant` that is not a starting owner. Reservations are under a prefix that it does not read.

## Cost

CPU time of the state machine alone on virtual time (`benchmarks/leader_planning.py`), one run each on a loaded machine. There are 100
pilots, and a plan is always due.

| Nodes | Waiting jobs; loans | Planner | Dry run of 4; 300 nodes, grace 0 | Longest steps, median | Share of a core |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 50; 2,000 | 0.3.1 | 7.2; 12.6 ms | 33 ms | 9% |
| | | New | 2.1; 4.2 ms | 14 ms | 23% |
| 10,000 | 50; 3,900 | 0.3.1 | 13.9; 14.4 ms | 56 ms | 13% |
| | | New | 1.3; 3.8 ms | 25 ms | 36% |
| 100,000 | 995; 19,800 | New | 1.5; 5.0 ms | 16 ms | 17% |

The share of a core rose because the interval between plans now follows the owners, not the nodes: 20 ms here, where 0.3.1 waited
500 ms. With 0.3 ms for each owner instead of 0.1 ms, the two shares are 20% and 26%.

With 2,000 small requests at once on 4,000 nodes, the first plan took 2.7 to 4.8 s, because each request scanned the victims of all before
it. It now starts behind them, and takes 0.43 s. That is still linear in the pending requests, at about 0.1 to 0.4 ms each.

The first version planned again at each commit, and at each renewal that changed a pilot's demand. That doubled the state machine's
time in a storm of 300 of 1,000 nodes (8 + 13 ms against 4 + 5 ms for 0.3.1, the least of 20 requests on a loaded machine). A request
is booked with a margin of `substitution_timeout_s`, so a commit within that time now uses the plan that it has.

Still linear in the nodes: the load of the ledger, `node list`, the counts of `status` over idle nodes, and the first plan after a new
set of constraints on a cluster where every node has its own labels. A request with a grace compares kill times on at most 16 nodes
for each victim and 400 more, so beyond about 5,000 nodes it can miss a cheaper late choice; the pilots' proposals remain.

## A leader that is cut from its nodes

Of 1,000 requests with a deadline of 5 s under overlapping faults, 7 were refused, and 6 of those went to a leader that reached the
store but no node. It resigned only after `node_timeout_s`. A shorter timeout would need more heartbeats from every node, so the handoff
is the detector instead: when it stalls and no agent at all has reported since its question, the leader probes 16 nodes and resigns if
none answers. That takes 1.5 s. Resigning at the first stall would save half of that, but a dead rack in a small cluster looks the same.
