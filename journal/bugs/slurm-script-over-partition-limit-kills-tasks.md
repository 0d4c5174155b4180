# Tasks are killed for a script above `MaxTime`

**Found by.** An independent test of the Slurm integration.

**Symptom.** The job was accepted and never started.

**Cause.** By default Slurm queues a job that exceeds its partition's limits.

**Fix.** If the request exceeds `MaxTime` or `MaxNodes`, or is below `MinNodes`, `sbatch --test-only` decides, because a
QOS can lift them. Other requests skip that call, which runs a scheduling pass.

**Tests.** `tests/reproductions/slurm/script_over_partition_limit_kills_tasks.py`.
