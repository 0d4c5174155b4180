# A drained node keeps its holder

**Found by.** An independent test of the operator's tools.

**Symptom.** With `min_nodes = max_nodes = 2`, one drain left one usable node beside idle nodes of Slurm.

**Cause.** The scheduler reports a drained node as `used`, and the bridge counts it as held.

**Fix.** The scheduler decommissions the holder once the node has no owner, and the bridge excludes the node.

**Tests.** `tests/reproductions/slurm/drained_holder_blocks_pool.py`.
