# A script never starts on fewer nodes

**Found by.** An independent test of the Slurm integration.

**Symptom.** With `--ntasks-per-node`, a partial grant left the job pending.

**Cause.** `sbatch` derives the task and CPU counts from the full node count, and the release lowered only `NumNodes`.

**Fix.** The release lowers all three. A fixed total of tasks or GPUs raises the request's minimum instead.

**Tests.** `tests/reproductions/slurm/script_with_min_nodes_never_starts.py`.
