# Reservations beside scarce nodes: one booking, credits, and a search for moves

All figures are from simulation. [planner.md](planner.md) has the timeline on which this builds.

## Problem

A request inside its reservation could be refused beside a reservation of GPU nodes. About fifteen fixes had each added a case: an
order of booking, deferred users, aligned pools, split bookings, a count of lasting nodes. Three cases remained, and they had two causes.

- A reservation was booked in pieces, one for each interval between its user's requests. The pieces could be in different pools, although
  a request keeps its nodes. Each booking of a request removed the reservation and booked it again, perhaps elsewhere.
- A booking could move only to free nodes, so two could not exchange pools, and the order of booking decided what fitted.

## Options

The exact question is whether each demand can have counts by pool that are constant over its interval and fit at all times.

| Option | Verdict |
| --- | --- |
| A maximum flow at each instant | Not exact: the flows of two instants can put one demand on different nodes |
| An integer program (HiGHS) | Exact, and not built. 300 pilots' floors in 400 racks are 120,000 variables, so the greedy moves would have stayed beside it, and the leader would wait for a native solver |
| A depth-first search for augmenting paths, over pools and times | Chosen. Its first step is the former move, so ordinary plans cost the same |

## Design

- **A reservation is one booking** for its whole period. Where its user's request is in the same pool, the timeline gets a credit, so the
  two count as the larger of them. Nothing is booked again: the credit follows each move.
- **`fit_nodes` books first and repairs afterwards.** At an overbooked pool and time it moves a booking or a floor away, which can overbook
  the target, which is treated alike. It does not backtrack over a move that succeeded, and has a budget of steps, so it is not complete in theory.
- **One rule says what a request counts against:** the broadest reservation with room, and of those the shortest that lasts. If the request
  does not fit so, bisection finds the fewest nodes that must count against the others, and its record keeps that number.

## Results

`tests/planner/test_random_reservations.py` compares each acceptance with an exhaustive search, and then sends requests inside
reservations, between other requests, jobs, cancellations and extensions.

| | Before | After |
| --- | --- | --- |
| Seeds with a refused request inside a reservation | 2 of 1,500 | 0 of 4,000 |
| Reservations accepted or refused against the exhaustive search | 0 of 1,500 seeds | 0 of 4,000 |
| A plan for 100 requests inside one reservation | 0.49 s | 0.43 s; 0.04 s once credits were updated only when read |
| The same if that user has a GPU reservation too | 0.55 s | 0.67 s; then 0.29 s, still quadratic |

The oracle found one fault of the new design: the bulk move that makes room in a rack took a reservation away from its running request, which
lost the credit. A job that had started then no longer fitted, and killed again every 40 ms. Only the search separates the two now.

The guess that the rule would shorten the source was wrong: the special cases went, and the search and the credits are as long.

The search ran only for a start at once, so a request that had to wait for the scarce nodes of such a running request was refused
(seeds 1000004894 and 1000004904). While a reservation exists, it now runs for each start time up to the best one without it.

## What is inherent

A short request inside a long reservation kills tasks although GPU nodes are idle, if those are reserved for later and a second user has a
short reservation. That was listed as a bug. If the request took the GPU nodes, the second user could take the plain ones, and the long
reservation would have no nodes that last. The test now sends those two later requests.

An urgent plan booked at most 20 reservations that start after all its requests, to bound its time. That [left later ones unprotected](needless-kills.md#loans-reservations-and-preempted-jobs).
