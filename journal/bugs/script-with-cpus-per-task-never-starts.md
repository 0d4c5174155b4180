# An urgent script with `--cpus-per-task` never starts on fewer nodes

- **Found by** an independent test of recent fixes.
- **Symptom.** Six tasks were killed for it, and the request was refused at its deadline.
- **Cause.** sbatch derived `NumCPUs` from the requested node count, and the bridge lowered it only with `--ntasks-per-node`.
- **Fix.** The bridge lowers it unless the script has `--ntasks`, whose total is a minimum that the scheduler knows before it kills a task. `scontrol show job` does not tell the two apart, so the bridge reads the job's script.
- **Cost.** Up to two more calls of `scontrol` for a request.
- **Test.** `tests/reproductions/slurm/script_with_cpus_per_task_never_starts.py`.
