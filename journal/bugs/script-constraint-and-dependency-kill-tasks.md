# Tasks are killed for a script that Slurm cannot start

**Found by.** An independent test of the clients and connectors.

**Symptom.** A script with `--constraint=[rack1|rack2]` or `--dependency` killed the tasks of 2 nodes, and was refused
at its deadline.

**Cause.** The scheduler knows which single nodes suit a script, but no condition on the set of nodes or on other jobs.

**Fix.** `--dependency`, a `--constraint` with brackets or a count, and `--contiguous` are rejected before the job is
submitted. `--contiguous` is such a condition too; its failure was not reproduced.

**Cost.** They are also rejected where the chosen nodes would have suited, or the dependency was met.

**Test.** `tests/slurm/test_script_options.py`,
`tests/reproductions/slurm/script_constraint_and_dependency_kill_tasks.py`.
