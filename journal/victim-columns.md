# Victims from arrays, and a handoff's nodes in batches

## Problem

At 100,000 nodes, 300 pilots and 10,000 waiting jobs, a plan cost 14 to 20 µs for each node of a request: 1.8 s for all nodes, which is
most of a leader's timeout. Each later plan of the open handoff cost as much again. The profile was flat: about a dozen passes over `Node` objects.

## Options

| Option | Verdict |
| --- | --- |
| Sorted lists of costs for each pilot, a heap over them, and a shortlist of pilots | The former design. It needed 8 µs a victim, and special cases for sparse pools, claimed prefixes and samples |
| Bisection of a cost level over those lists | Not built: it works only if no listed node is claimed or unsuitable |
| NumPy columns of costs; a Python loop applies the limits to the cheapest | Chosen. It replaces the lists, the heap and the shortlist |
| Bitmaps for the sets of a plan | Not built: the plan's result and the ledger's handoffs hold `Node` objects, so each set would be converted twice |
| Group a handoff's nodes once by kind and terms, and decide for each group | Chosen |

## Each change by itself

CPU time of `compute_plan` in ms, on the state of `benchmarks/leader_shift.py` during a shift: in one process, on virtual time, the least of 3
to 15 runs. The machine was loaded, so compare only within a cell. The two versions of the last two rows ran alternately in one process.

| Change | 25 victims and 770 idle nodes | 300 victims and as many | 10,000 nodes | 91,000 nodes | A later plan of 10,000 | The queue's plan |
| --- | --- | --- | --- | --- | --- | --- |
| Columns | 11.8 to 8.5 | 14.9 to 9.4 | 139 to 80 | 1,809 to 880 | | |
| The sorted queue is cached | | | | | | 53 to 36 |
| Batches | 15.3 to 8.1 | 18.3 to 10.0 | 119 to 58 | 810 to 309 | 234 to 63 | 362 to 166 beside that handoff |

Every version chose the same nodes and kill times in all these cases. Four scenarios of `benchmarks/waste_simulation.py` gave the same waste
to the slot-second, and that of the best choice where the request starts at once.

**A shift gains little.** In 5 s of 100 small requests a second, three runs of each version side by side, the urgent plans took 1.26 to 1.43 s
before and 1.23 to 1.24 s after, and the queue's plans 0.52 to 0.57 s and 0.34 to 0.35 s. Such a plan takes 4 ms, spread over its three or four
open handoffs, a pass over the pilots and the search for victims.

## What failed, and what remains

- Importing NumPy started a BLAS thread for each core: 2.3 s of CPU time on 32 cores, against 0.2 s with one.
- `np.isin` imports `numpy.ma` at its first call, which would have been in an urgent plan. A lookup table replaced it.
- An infinite cost marks a node that is no candidate, so a pilot's costs are limited, or it could veto a reclaim.
- A search reads every row of the columns, 1 to 3 ms at 100,000 nodes. A plan is still linear in the nodes of open handoffs, at about
  3 µs each, and the queue's plan in the running requests and the waiting jobs.
