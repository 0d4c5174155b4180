# A resize or a release left a pilot's minimum on reserved nodes

- **Found by** an independent test of the scheduler (the resize) and by reading (the release). A request inside the
  reservation was refused. The built-in pilot also releases unasked: the nodes that fit none of its tasks.
- **Cause.** The reservation counted on the minimum resting on the pilot's plain nodes, and both paths took those away.
- **Fix.** A resize reclaims from the pools in which the plan for urgent requests can take the pilot's nodes. A release for
  idleness is not applied to a node whose loss would move the minimum onto nodes that a reservation needs. The pilot repeats it
  with each renewal, so it takes effect when that is safe. If it gets tasks for those nodes, it stops repeating the release. Once
  the leader has answered a later renewal, no copy is in transit, and the pilot uses the nodes again at the same epoch.
- **Failed attempts.** At first the pilot never used withheld nodes again, so they idled beside its backlog (an independent test,
  `withheld_release_idles_nodes.py`). Next the scheduler released them for a backlog, and offered them back at a new epoch. A pilot
  that declined, or was still at its `nodes`, lost them, and the minimum moved after all. The first version of the present fix
  asked the workload about a node before it had seen the grant, which crashed the pilot in 2 of 60 simulator seeds.
- **Cost.** Up to `min_nodes` released nodes stay idle with their pilot, and a resize can kill older tasks. A new backlog waits about
  two renewals for those nodes. A pilot process of 0.4.0 leaves them idle until it is upgraded or the reservation ends.
- **Tests.** `resize_breaks_gpu_reservation.py` and `backlog_moves_minimum_onto_reserved_nodes.py` in `tests/reproductions/scheduler`,
  `tests/scheduler/test_scarce_reservations.py`, `tests/allocation/test_negotiator.py`.
