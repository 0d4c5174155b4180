# Slurm's SIGKILL can become a task's result

**Found by.** A reading of the code.

**Symptom.** Not seen under cgroup v1. In a test, SIGKILL of a task and its init gave the outcome `exited` at once.

**Cause.** After the pids have wrapped around, cgroup v1 can kill a task before the sentinel. Only a delay of 1 s
covered that, and not if the task's init died too.

**Fix.** After that delay the agent asks `squeue`, because a job's state changes before any signal. The attempt is
`reclaimed` if the job is ending, and `lost` if Slurm does not answer or the containment ends first.

**Cost.** One `squeue` for each task that ends by SIGKILL. Such a task runs again if its node is taken before the
answer.

**Tests.** `test_state_of_the_job_decides_a_sigkill_that_the_sentinel_has_not_got` and
`test_sigkill_of_a_task_and_its_init_is_no_result` in `tests/agent/test_batch_job.py`.
