# Waste: which nodes go, and when

## Problem

With equal tasks the first version was near the best choice, but back-to-back requests lost 0.66 of what random
nodes lose, where the best choice was 0.12. Log-normal durations were unmeasured; they came out at 0.53 to 0.55
against a target of 0.4. That was within 0.01 of the best choice, so no selection could reach the target: the
tasks had to be placed differently.

Neither simulator could compare policies. The trace replay has equal tasks in closed form, and the fault simulator
spends its time on heartbeats. `simulation/waste` puts the real `PilotCore` and `Fence` on the replay's event loop.
It gave 0.52, 0.75 and 0.92 for equal tasks, as the order statistics predict, and 0.50 for log-normal ones.

Unless stated, figures are simulated: 30 of 100 nodes, 7 slots, five uneven pilots, one seed, as a ratio to random
nodes. Differences of 0.02 are noise. Each row changes one thing in the final policy. Commit `db62952` has the
alternatives as `benchmarks/waste_alternatives.py`; rows marked * were patches of an earlier state.

## The penalty, not stale costs

We had blamed costs that are published once a second. Publishing them every 50 ms changed nothing. The cause was
the penalty against starvation, lost work times the number of kills. Killed tasks restart on the regrown nodes, so
after a few requests those nodes looked dearer than nodes with old tasks, and the kills went round the cluster.

| Penalty | 100 requests back to back, 30 s tasks | 50 requests for 80 nodes, every 11 s | Most kills of one task in those 50 |
| --- | --- | --- | --- |
| Lost work times kills | 1.39 | 1.04 | 37 |
| The same, with costs every 50 ms | 1.41 | | |
| None | 0.16 | 0.88 | 50, so it starves |
| Lost work | 0.17 | 0.87 | 11 |
| Lost work beyond one predicted duration (kept) | 0.16 | 0.87 | 11 |

The quadratic penalty also starved tasks more than the linear one: it moved on before any task could finish. Plain
lost work pays once for the first kill's sunk cost: 0.28* against 0.20* over 25 requests.

With real processes (30 of 100 nodes, 25 requests, alternately on a loaded machine) the old version lost 0.37, 0.39 and
0.49, and the new one 0.07, 0.13 and 0.10. The best choice was 0.05 to 0.10; the rest is the handoff's own duration.

## Placement

| Policy | 8 nodes | 30 nodes | 60 nodes | Makespan of 20 tasks a slot* |
| --- | --- | --- | --- | --- |
| Id order | 0.34* | 0.49 | 0.65* | |
| A fixed 30% of the nodes take the shortest task | 0.18* | 0.30 | 0.61* | +0.3% |
| Each node has an upper limit of duration, twice the lookahead* | | 0.38 | | |
| Each node takes the nearest to its quantile (kept) | 0.16 | 0.31 | 0.54 | +0.5% |
| The same with twice the lookahead* | 0.13 | 0.28 | 0.53 | +1.1% |

A fixed set has to know the size of the request. Quantiles do not, and a hash of the node's name needs no state and
survives regrowth. No slot ever waits, so a full queue loses no throughput; a finite queue ends later because long
tasks start later. The lookahead of a quarter of the running tasks keeps that under 1%. Estimates with a log-normal
error of sigma 0.3 give the same 0.31. Without estimates there is nothing to sort by. Three real clusters of each
version, side by side, lost 0.53 to 0.55 before and 0.31 to 0.33 after.

It misled us once. The workload cuts each slot's first task to spread the phases, and gave it its true estimate.
Equal tasks then landed on nodes in phase order, and the "best choice" fell from 0.75 to 0.59.

## Fairness

Pilots whose mean durations differ 10-fold:

| Limit for one pilot, with f = 0.3 of all nodes taken | Waste | Mean share lost by the worst-hit pilot |
| --- | --- | --- |
| None | 0.21 | 0.86, and at times all |
| (1 + f) / 2 (kept) | 0.21 | 0.71 |
| The square root of f | 0.22 | 0.64 |
| f | 0.28 | 0.43 |

Shares exceed the limits because a pilot of 7 nodes rounds up. The kept limit is the loosest that leaves each pilot
running. It has no memory: a pilot with short tasks gives the most nodes every time.

## The moment, and refilling

| Policy | Grace 120 s | Start after 10 min |
| --- | --- | --- |
| Reclaimed nodes start nothing | 0.31 | 2.24 |
| They start the first task that fits | 0.12 | 0.10* |
| They start the longest task that fits (kept) | 0.09 | 0.06 |

The first version refilled a slot only until its node's other tasks ended, which is close to the first row: advance
notice made things worse. Refilling is also useless unless the cost function expects it. Without that credit the
scheduler never waited (0.31*), and with the very shortest waiting task as the filler its estimate was a third of
the real loss. With the 10th percentile it is within 6% for a start after 10 minutes.

What did not work, or only in part:

- Equal tasks gain nothing from any grace or notice. The idle time replaces the killed time.
- With a backlog of at most one task a slot the short tasks run out: 0.19 in place of 0.06. The real benchmark has such a
  backlog and lost 0.25, of which 0.07 is the 2 s notice against its 25 s tasks. Its dry run said half of that.
  With four queued tasks a slot and 50 s tasks it lost 0.12 and killed nothing.
- With inexact estimates, tasks that overrun are killed late and dearly: 0.26. A margin of 1.5 on each estimate gave
  0.20* against 0.24*, but 0.15* against 0.06* with exact ones, so it was dropped. A margin learned from each
  queue's errors is the next thing to try.
- Without estimates, 5 minutes of notice lost 1.2*, because the 90th percentile stopped launches minutes early.
  The 25th percentile alone gives 0.82, a last counter-proposal before the signal alone 0.96, and both 0.60. That is still above the 0.50 of no
  notice, since a pilot can swap only among its own nodes.
- Once waiting paid off, a request that lacked one node waited for it while all its free nodes idled. Their slots
  are now part of the cost.

## Planning time

Five kill times over all nodes took 54 to 76 ms at 10,000 nodes of 7 slots, and 206 to 295 ms at 62 slots. Comparing
them on 400 nodes and confirming the best on all takes 32 to 53 ms and 107 to 160 ms. With no grace both versions take
7 to 16 ms. Three alternating runs each, on a quiet machine.

## A notice period longer than the node lease

Nobody renewed the lease of a revoked node, so its kernel timer ended a checkpoint after at most 30 s.

| Option | Verdict |
| --- | --- |
| `Revoke` extends the lease to its SIGKILL | The pilot would have to wait as long before it requeues. It does not know that time after a restart with another `--notice`, nor at the previous version, so two attempts could overlap |
| The leader renews it | The same: a pilot counts on the leader stopping when the node leaves its allocation |
| The pilot renews it in answer to each `Attached` (kept) | The pilot already restarts its wait at that moment. No new message or stored field. A pilot that is down for a whole lease still cuts the checkpoint short |

Teaching the fault simulator long notices changed its seeds, and one planted bug escaped all 300. It had been caught
in none of the first 60 before, so its detection had been luck. With slow pilot recoveries it is caught in 5 of 60.
