# Tasks are killed for a request that a later reservation makes impossible

**Found by.** An independent test of the bridge.

**Symptom.** Three holders are preempted and six tasks are killed. The request is then refused.

**Cause.** scheduler/batch_pool/guarantees.py asks for the request's own shortage alone. The reservation has no holders yet, so it books the new nodes
as they join, and the request then lacks as many again.

**Open.** No fix has been tried. `tests/reproductions/bridge/later_reservation_makes_preemption_useless.py` has the steps, and is expected to fail.
