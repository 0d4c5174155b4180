# A reservation's nodes return to Slurm

**Found by.** An independent test of the Slurm integration.

**Symptom.** The pool shrank to 0 nodes during a reservation, and a request inside it was refused.

**Cause.** Only queued jobs and pilots counted as the pool's demand.

**Fix.** Reservations and requests with `--start-after` count first, less the nodes that they use. They also keep a
pilot's idle nodes in the pool.

**Cost.** Up to `max_nodes`, the pool keeps the booked nodes in addition to those of busy pilots.

**Tests.** `tests/reproductions/slurm/reservation_nodes_released_to_slurm.py`. `test_booked_nodes_are_no_surplus` in
`tests/scheduler/test_pool.py`.
