# A bridge that resumes after a pause releases the holders of a reservation, and Slurm jobs take the nodes

**Found by.** An independent test of the bridge.

**Symptom.** Both holders leave, jobs take one node or both, and the request is refused.

**Cause.** integrations/slurm/holders.py selects holders by the state from before the pause, and scheduler/batch_pool/pool.py decommissions them
without a check that they are still not needed.

**Open.** No fix has been tried. `tests/reproductions/bridge/paused_bridge_releases_reserved_nodes.py` has the steps, and is expected to fail.
