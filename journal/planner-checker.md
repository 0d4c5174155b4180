# Checking the planner's decisions, and the two planners on the same traffic

All figures are from simulation. [planner.md](planner.md) has the design of the new planner.

## The problem

The fault simulator proved that the scheduler is safe, and nothing checked that it is right. It was safe to refuse a feasible
request, or to empty seven nodes for three. Every review found more such faults, and each got its own test. The new planner
needed a check of the whole kind, written from the promises and before the planner existed.

## Options

| Option | Why, or why not |
| --- | --- |
| More checks in the fault simulator | A seed costs about 0.5 s and covers 40 s, because it runs real pilots, the store and the network. Grace periods, walltimes and loans need minutes |
| A reference planner, whose decisions are compared | Many plans are right. The comparison would fix one of them, and share its author's mistakes |
| Invariants over the ledger | They would have been rewritten with the ledger, and cannot compare two planners |
| A black box with bounds | Chosen. It sees messages and what clients see. The same seeds run on both planners, at about 35 ms and 100 ms of CPU |

The hard part is to state "feasible" without demanding foresight. The oracle counts a slow node only if every node that the
request could take empties in time. It leaves a second for each node that may turn out to be slow or silent, and it forgets a finding
at each change that the scheduler cannot predict. The scheduler's own decisions, such as a loan, do not end it. Competing requests and
reservations are assigned together, by Rado's condition over their subsets, which a test compares with brute force.

## The two planners on the same 2,000 seeds

The old planner is that of 0.3.1, run at `69d26bb`, where the new fields of requests exist and are ignored. The new one is at
`8ad2875`. "Common" leaves out what the old one lacks: `--without sizes same_label priorities immediate reservations`.

| Seeds that fail | Old, common | Old, all features | New, common | New, all features |
| --- | --- | --- | --- | --- |
| Any check | 1,098 | 1,479 | 1 | 0 |
| `early_refusal` | 580 | 493 | 0 | 0 |
| `unstated_delay` (it had no such event) | 467 | 462 | 0 | 0 |
| `feasible_refused` | 195 | 197 | 0 | 0 |
| `kill_for_nobody` | 66 | 62 | 1 | 0 |
| `starvation` (an administrator's job beside the headroom) | 49 | 33 | 0 | 0 |
| `idle_node`, `idle_job` | 48, 10 | 47, 7 | 0 | 0 |
| `early_kill` | 34 | 42 | 0 | 0 |
| `too_few_nodes` | 12 | 18 | 0 | 0 |
| `false_plan`, `needless_delay` | 9, 2 | 9, 2 | 0 | 0 |
| `unfair_growth` | 4 | 4 | 0 | 0 |
| `no_demand` | 3 | 226 | 0 | 0 |
| `dry_run`, `below_minimum` | 1, 1 | 6, 2 | 0 | 0 |
| `wrong_node` | 1 | 802 | 0 | 0 |
| `unusable_offer`, `reservation_refused`, `late_refusal` | 0 | 155, 148, 63 | 0 | 0 |

The new planner had been corrected on these seeds, so its columns are no estimate of its rate of faults; see the next section. Its one
failure was the oracle's. The totals on the common traffic are:

| | Old | New |
| --- | --- | --- |
| Requests granted, refused | 6,570; 2,635 | 7,319; 1,723 |
| Refused although the oracle had found them feasible | 297 | 0 |
| Busy nodes emptied | 13,866 | 12,783 |
| of which for nobody | 3,020 | 1,436 |
| of which with no cancellation, fault or other change to explain it | 1,209 | 1 |
| Lost slot-seconds, killed and idle | 786,245 | 665,908 |
| Idle node-seconds, and their share | 1,126,142; 25.3% | 1,017,691; 23.7% |

The 1,436 are mostly spares for a deadline at risk, and demands that were cancelled or displaced after the kill. Without faults, slow nodes,
cancellations, drains, resizes and extensions, 35 of 7,973 emptied nodes went to nobody, and 30 of those followed a newer request.

## Unseen seeds

| Commit | Seeds | Failed |
| --- | --- | --- |
| `64b84af`, the first version | 3,000 | 94, some of them the oracle's |
| `0f77b72` | 12,000 | 303, likewise |
| `c3e20f2` | 12,000 new ones | 30 |
| `c8d4269` | 30,000 new ones | 56: 23 `kill_for_nobody`, 10 `feasible_refused`, 8 `early_kill`, 6 `dry_run` and 9 others |
| `5003022` | 10,000 new ones | 18: 8 `kill_for_nobody`, 1 `feasible_refused`, 1 endless loop of steps and 8 others |
| Requests are booked in the order of their previous starts | The same 10,000 | 17: 9 `kill_for_nobody`, 1 `feasible_refused` and 7 others |

[plan-stability.md](plan-stability.md) has the changes after that. The oracle changed with them, as listed [below](#where-the-oracle-was-wrong).

| Commit | Seeds | Failed |
| --- | --- | --- |
| The first three changes, on `73f23e4` | 0 to 99,999 | 131 |
| About 20 more | The same | 56 |
| About 30 more | 100,000 to 199,999, new | 73 |
| `92f5192` | 0 to 99,999, on which it had been corrected | 2 |
| `92f5192` | 1,000,000 to 1,099,999, new | **23**: 8 `feasible_refused`, 4 `kill_for_nobody`, 3 `early_kill` and 8 others |
| `47b9061` | 0 to 99,999 | **0** |

So the seeds that were studied pass, and about 1 new seed in 4,000 still fails. No two of the 14 that were read share more than a
theme. Three seem to need a pilot's floor to move between its nodes over time, which the timeline cannot express. At least two were the oracle's.

Both the planner and the oracle changed, so each was also run with the other's old version, on 10,000 new seeds from 2,000,000:

| Seeds that fail | The oracle of `73f23e4` | That of `47b9061` | Requests granted | Nodes emptied | Lost slot-seconds |
| --- | --- | --- | --- | --- | --- |
| The planner of `73f23e4` | 13 | 7 | 38,736 | 59,564 | 3,249,482 |
| That of `47b9061` | 13 | 2 | 38,759 | 59,730 | 3,253,384 |
| The same, but no idle node replaces an exiting one | 7 | | 38,749 | 59,759 | |

**About half of the improvement is therefore the oracle's.** By the old oracle, the replacement of an exiting node adds six kills for
nobody, as many as the other changes remove. It is kept because it kills no more tasks and grants ten more requests. In both planners, 11% of the
emptied nodes go to nobody after a cancellation, a fault, a slow node or a newer request, and the oracle excuses those.

Traffic without faults found other things than the mixed traffic did, among them the only broken reservation: a pilot released its idle
plain nodes, so its `min_nodes` came to rest on the reserved GPU nodes. Each fault excuses what follows it, so run both.

## The last failing seeds

Eight seeds were listed as failing, and 12 of 20,000 new ones failed. Nine of those 20 had one cause. These are the causes of all that were read:

| Cause | Seeds, for example | Change |
| --- | --- | --- |
| A node that still runs a lost command counted as one that may rejoin at once | 9004578, 540 | It is available when that command ends. The oracle had the same error |
| The cutoff was 1.5 s before the deadline, and the last reclaim earlier | 816, 452557775, 20007910 | The commit's margin is at most 0.75 s instead of 1 s. The limit has moved, and cannot be removed |
| A booking could move only to free nodes | 1013780 | [A search for moves](reservation-bookings.md) |
| The head booked its minimum, or named victims, in the least contended pool although another had room | 1007982, 20004485 | It prefers nodes that are free. Doing so for a distant head caused repeated kills (21000993) |
| A request killed although another had just given up an emptied node | 20018265 | Only booked nodes are protected |
| A node ended during the grace, which only the next plan noticed | 20018426, 21000202 | A request takes and keeps any node that ends before its victims' SIGKILL |
| An idle node replaced one in its notice | 9000582, 21001102 | That rule is deleted. Clean nodes come first only once substitutes are due |
| A request for one node was tied to a rack | 1008686 | It can move |
| A failover restarted the wait of a pilot's backlog | 21004263 | A stored reclaim shows that it has lasted |
| A spare victim's answer arrived with the last proof | 22001260 | A complete handoff reclaims nothing |

The oracle was wrong in two more ways. It expected a pilot to give up its one spare node twice, to requests that need different nodes,
although a pilot may decline the first when it returns (1005243). And it blamed a loan for the headroom that a pilot's minimum was allowed to take in
the same instant (20006663).

A separate review confirmed the oracle's three errors, but each exemption was wider than its cause. Now only a node that has had a fault can have a lost
command, an allowance is shared only if the later request needs a pilot with a minimum, and a minimum excuses only as many nodes as it took. The margin of 0.75 s
stands: the oracle has always allowed 1.5 s after the last clean node, and the product's margins added up to 1.75 s. They now add up to 1.44 s.

Each round of new seeds found something, partly faults of these changes: 3 in 2,000, 2 in 8,000, 2 in 2,000 and 1 in 8,000. After the last
fix, 0 of 3,000 new seeds failed, which does not show that none would.

## The Theta trace

`benchmarks/trace_replay.py`, the whole year, means of 4 seeds with their range. The new planner is at `64b84af`.

| Planner and settings | Refused, % | Mean wait without loans, h | With loans, h | Change, % | Utilization without; with, % |
| --- | --- | --- | --- | --- | --- |
| Old, defaults | 31.5 (29.9 to 32.7) | 20.7 | 20.6 | -0.6 (-3.2 to 1.5) | 98.7; 98.9 |
| Old, `headroom_limits_jobs` | 1.2 (1.1 to 1.3) | 20.8 | 22.1 | 6.4 (3.9 to 7.6) | 98.5; 98.6 |
| New, loans of 15 minutes | 1.5 (1.0 to 1.9) | 23.8 | 24.1 | 1.6 (-2.2 to 6.1) | 99.3; 99.5 |
| New, loans of 5 minutes | 1.3 (1.2 to 1.6) | 23.8 | 23.7 | -0.1 (-4.5 to 5.3) | 99.3; 99.5 |
| New, 15 minutes, `--reservation 300` | 0.03, none inside it | 35.4 | 36.9 | 4.1 (-0.5 to 8.7) | 99.7; 99.7 |

With `--used-percent 56`, which gives every job a walltime of which it uses 56%:

| Planner and settings | Refused, % | Mean wait without loans, h | With loans, h | Change, % | Utilization without; with, % |
| --- | --- | --- | --- | --- | --- |
| Old, `headroom_limits_jobs` | 1.6 | 17.0 | 19.1 | 12.5 (10.6 to 15.0) | 98.7; 98.3 |
| New, loans of 15 minutes | 1.4 | 18.2 | 19.3 | 6.1 (2.3 to 7.6) | 99.4; 99.5 |
| New, loans of 5 minutes | 1.5 | 18.2 | 19.0 | 4.3 (3.1 to 5.6) | 99.4; 99.6 |

At `8cf2257`, with the defaults, which include loans of 5 minutes:

| Settings | Refused, % | Mean wait without loans, h | With loans, h | Change, % | Utilization without; with, % |
| --- | --- | --- | --- | --- | --- |
| None | 1.4 (1.1 to 1.8) | 23.6 | 24.2 | 2.4 (-1.2 to 4.8) | 99.4; 99.6 |
| `--used-percent 56` | 1.3 (1.2 to 1.7) | 18.6 | 19.2 | 3.6 (1.4 to 6.0) | 99.5; 99.6 |
| `--reservation 300` | 0.02, none inside it | 35.2 | 36.6 | 4.0 (-0.6 to 7.0) | 99.7; 99.8 |

The means meet the targets of 2% and 5%. Three of the twelve single runs exceed 5%.

- **The refusals fell because of a default, not because of the planner.** With the headroom, the old one refused as few.
- **`max_loan_s` is 300**, because 900 missed the target of 5%. The gain is only about two standard errors. The price is that only tasks of up to
  200 s always fit a loan, and the replay's tasks take 120 s. A site with longer tasks should raise it.
- **A reservation adds to the headroom.** One of 300 nodes for the whole year leaves jobs 736 nodes less, and raises their wait by half.
- **Batch jobs wait 14% longer than under the old planner with the same headroom**, and utilization is 0.8 points higher.

The longer wait needs pilots. Over 60 days without them it was 12.0 h against 11.5 h. It falls on small jobs, as the first 30 days show (3 seeds,
no urgent requests, pilots that do not grow):

| Mean wait, h | All jobs | Up to 128 nodes | 1,025 to 2,048 nodes |
| --- | --- | --- | --- |
| Old | 18.0 | 10.1 | 70.5 |
| New | 24.1 | 15.9 | 70.8 |
| New, with the head planned for its nodes plus the headroom | 19.5 | 11.0 | 74.7 |

The old planner did not count pilots' nodes as headroom when it planned the head of the queue. Its planned starts were therefore later than
necessary, which left longer windows for backfill. The first guess, that pilots were backfilled into the head's headroom, was wrong: booking
that headroom without moving the start gave 20.5 and 24.1 h on two seeds of 40 days, against 25.5 and 21.8 h. The new planner keeps the earliest true
start, because it is a promise to the user and bounds the loans. The experiment was a patch of `find_head` that added the headroom to `node_count`, and is not in the history.

## Where the oracle was wrong

- **One check silenced another.** The check of planned starts marked each pending request as a change, and the check of kills took that mark as an
  excuse for every kill. It showed only in rereading: the old planner had 3 early kills in 2,000 seeds, and has 34.
- **Two events shared a time**, so "cancelled after the kill" could not be told from "before". Each event now takes a microsecond.
- **It read a pilot's nodes from the pilot**, which learns of a commit after the agents do.
- **It demanded foresight**: a scheduler cannot know that it gives a fast node to one request and keeps a slow one for another.
- **It had too few causes**: spares for a deadline at risk, a minimum that must leave the headroom, a reservation's only GPU node, and a slow node that
  pushes a request's walltime into a reservation.

The later sweeps changed it again. These were errors:

- It called a request feasible by an exit estimate that no agent had reported, or before a repair or an extension had reached the agents.
- It let a request with a long deadline wait although that collided with a third demand, and made one of a higher priority risk a slow node.
- It ignored that a pilot can lose its spare node in a rack that then turns out to have a slow one.
- It counted a drained or lent node toward a pilot's minimum, and a node's idleness for lack of work as a loss.
- It did not count a change in the same instant as a kill, or a pilot that was submitted after it, and it took a node for late half a second after the planner did.

It now finds 1.5% fewer requests feasible. The following are **limits of the planner that the oracle then excused**. The first three excuses
have since been [removed](bugs/planner-oracle-was-loosened.md):

| Excused | Why the planner does it |
| --- | --- |
| An exiting node that an idle one replaces, within 6 s of the deadline or after a failover | It might be slow |
| The other nodes of a rack that has a slow one | The request moves to another rack |
| A node that needs over 10 s to empty, if a running pilot could have used it | That pilot's need can end meanwhile |
| Any emptied node, while a request that may still be met is within 2 s of its deadline | It gets the nodes of others |
| A node that its pilot releases within 0.1 s after a change | The next plan would have withdrawn the reclaim |
| The nodes of a job that goes back to the queue after it has waited for a slow node | It no longer ends in time |
| An emptied node that idles for one task's duration | The recipient waits for another victim's task to finish |

A planted bug for each check guards against the opposite error. The bugs wrap public methods, so they will fit the next planner too.

## Exemptions for windows and preemptible jobs

| It could pass | Now | Planted bug |
| --- | --- | --- |
| A reservation is refused for a window outside its period | Only a window that overlaps the reservations excuses a node | A reservation gets only nodes without any window |
| A preemptible job loses its nodes without a preemption | That is a `firm_revocation` | A drain ends such jobs |
| In the fault simulator, any `Grant` with `replaces_end` moved the end that is checked | Only one whose committed end is the start of its node's window does | Each renewal shortens the pilot's grants |
| Any node idles while a preempted job is ending | Only the nodes that suit the job are excused | |

The fresh seeds of a release came from the range without windows, fair share and urgent pilots, and now come from all ranges.
With fair share, `queue_head` demanded an order by age between two preempted jobs, which nothing promises (seed 3000000183).
