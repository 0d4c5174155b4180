# If the bridge is down during a script's handoff, Slurm jobs get the nodes of the reservation

**Found by.** An independent test of the bridge.

**Symptom.** Both holders leave at the deadline, the jobs take the nodes, and the command is refused.

**Cause.** scheduler/batch_pool/transfers.py decommissions the nodes at the deadline "even if the bridge is down", although the script's job was never
released and no successor waits. The nodes could return to the pool.

**Open.** No fix has been tried. `tests/reproductions/bridge/bridge_outage_in_handoff_loses_reserved_nodes.py` has the steps, and is expected to fail.
