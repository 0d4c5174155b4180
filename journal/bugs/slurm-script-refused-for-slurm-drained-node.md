# A node that Slurm drains fails a script

**Found by.** An independent test of the Slurm integration.

**Symptom.** The drained node was chosen, tasks of others were killed, and the request was refused.

**Cause.** The scheduler did not know Slurm's state of a node.

**Fix.** Such a node is excluded for scripts only, and its holder keeps running. See [the
requirements](slurm-script-node-requirements-ignored.md).

**Tests.** `tests/reproductions/slurm/script_refused_for_slurm_drained_node.py`.
