# A script never starts on fewer nodes

**Found by.** An independent test of the Slurm integration.

**Symptom.** With `--ntasks-per-node`, a partial grant left the job pending.

**Cause.** `sbatch` derives the task and CPU counts from the full node count, and the release lowered only `NumNodes`.

**Fix.** The release lowers all three. With that alone the job started, but kept the old `SLURM_NTASKS`, so its `srun`
ran nothing. The wrapper lowers that too. A fixed total of tasks or GPUs raises the request's minimum instead.

**Tests.** `tests/reproductions/slurm/script_with_min_nodes_never_starts.py`.
`test_script_on_fewer_nodes_has_its_tasks_and_its_signal` in `tests/slurm/check_transfers.py`.
