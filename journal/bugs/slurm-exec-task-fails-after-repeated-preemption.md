# Preemptions of `slurm exec` fail a task

**Found by.** An independent test of the Slurm integration.

**Symptom.** After 20 `scancel`s a task was `failed` as "lost with its node 20 times".

**Cause.** Slurm signals the store and the pilot together with the tasks, so the next job found attempts without an
outcome, and recorded them as `lost`.

**Fix.** `slurm exec` writes its start time into the site's policy, and an earlier attempt without an outcome is
`reclaimed`. Keeping the agents' spools would not cover SIGKILL or a smaller next job.

**Cost.** One key, `allocation_start_time`. An attempt that ended with a failed node of a former job is `reclaimed` too.

**Tests.** `tests/reproductions/slurm/exec_task_fails_after_repeated_preemption.py`.
