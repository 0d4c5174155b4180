# A drained node keeps its holder

**Found by.** An independent test of the operator's tools.

**Symptom.** With `min_nodes = max_nodes = 2`, one drain left one usable node beside idle nodes of Slurm.

**Cause.** The scheduler reports a drained node as `used`, and the bridge counts it as held.

**Fix.** **Open**; no fix was tried.

**Tests.** Expected to fail: `tests/reproductions/slurm/drained_holder_blocks_pool.py`.
