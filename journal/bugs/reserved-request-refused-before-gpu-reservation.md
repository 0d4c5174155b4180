# A reserved request was refused before another user's GPU reservation

- **Found by** an independent test of the scheduler's fixes: random requests in the simulator. It was not run on a real cluster.
- **Cause.** A plain reservation was booked on GPU nodes while no GPU reservation needed them, and on plain nodes at other times.
  It had its count at all times, but a request that spans the change needs the same nodes throughout.
- **Fix.** Before a reservation is booked in parts, `align_free_nodes` moves other bookings so that the same nodes are free for its
  whole period. An urgent plan also books up to 20 later reservations of scarcer nodes, so that no short request takes the only
  nodes that last.
- **Result.** In 4,000 random sets of up to 9 reservations, each used in full, a request inside its reservation was refused in
  24 instead of 147.
- **Cost.** A short request can kill tasks on GPU nodes beside idle plain nodes that a reservation needs.
- **Open.** In 23 of those 24 sets, users could have overlapping reservations. A request can use them all, so a short one takes the
  lasting nodes of the longer. In the other, the moves, which are greedy, missed an arrangement that exists.
- **Tests.** `tests/scheduler/test_scarce_reservations.py`, which has the open part as an expected failure.
