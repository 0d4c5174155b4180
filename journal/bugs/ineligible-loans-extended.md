# Loans were extended on drained nodes, and above a pilot's maximum

- **Found by** an independent test of the scheduler. A drained node ran new tasks, and a pilot that was resized to 2 nodes kept 5, for as long as a job waited.
- **Cause.** The node's health and the pilot's maximum were checked only when a loan began.
- **Fix.** An extension is offered only for usable nodes within the maximum. An accepted loan stays firm.
- **Cost.** A loan ends if its node is quarantined until the last time for an extension.
- **Tests.** `tests/reproductions/scheduler/drained_node_loan_is_extended.py` and `loans_extended_above_max_nodes.py` beside it.
