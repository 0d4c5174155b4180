# Tasks can die for a script at the limit `MaxSubmitJobs` (open)

- **Found by** a reading of Slurm's source.
- **Cause.** [Slurm's test](../slurm-start-check.md) counts as a further job, so it gives no verdict at that limit, and the script goes on unconfirmed.
- **Why it stays.** A refusal would also hit each script that can start. No fix was tried.
- **Test.** `test_script_at_the_limit_of_submitted_jobs_gets_no_nodes_that_slurm_would_reject` in `tests/slurm/test_start_check.py`, which is expected to fail.
