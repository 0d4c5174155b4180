# A suspension fails tasks, or keeps them beside a Slurm job

**Found by.** A lead from a test of the Slurm integration, and a reading of the code.

**Symptom.** Under `slurm exec`, a task of 5 s with a limit of 10 s failed after a suspension of 13 s. The bridge
rejects a partition that suspends, but not a QOS that does.

**Cause.** Agents ignored the SIGTSTP that Slurm sends 2 s before it stops a job.

**Fix.** Under `slurm exec`, no task's time limit runs from SIGTSTP until SIGCONT. A holder leaves at SIGTSTP, as at a
preemption without grace, whatever has suspended it.

**Cost.** `scontrol suspend` ends a holder. A suspension longer than `node_lease_s` still makes the running tasks start
again.

**Tests.** `test_suspension_counts_against_no_time_limit` in `tests/slurm/check_exec.py`, and
`test_holder_leaves_before_a_suspension` in `tests/agent/test_batch_job.py`.
