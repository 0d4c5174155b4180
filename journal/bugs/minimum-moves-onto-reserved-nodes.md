# A resize or a release left a pilot's minimum on reserved nodes

- **Found by** an independent test of the scheduler (the resize) and by reading (the release, K-17). A request inside the
  reservation was refused. The built-in pilot also releases unasked: the nodes that fit none of its tasks.
- **Cause.** The reservation counted on the minimum resting on the pilot's plain nodes, and both paths took those away.
- **Fix.** A resize reclaims from the pools in which the plan for urgent requests can take the pilot's nodes. A release for
  idleness is not applied to a node whose loss would move the minimum onto nodes that a reservation needs. The pilot repeats it
  with each renewal, so it takes effect when that is safe.
- **Failed attempt.** At first the release stayed withheld when the pilot had tasks for those nodes again, so they idled beside its
  backlog (an independent test, `withheld_release_idles_nodes.py`). They are now released then, and offered back at a new epoch.
- **Open.** If the pilot declines that offer, or is still at its `nodes` and a job takes them, the minimum moves after all.
- **Cost.** Up to `min_nodes` released nodes stay idle with their pilot, and a resize can kill older tasks.
- **Tests.** `tests/reproductions/scheduler/resize_breaks_gpu_reservation.py`, `tests/scheduler/test_scarce_reservations.py`.
