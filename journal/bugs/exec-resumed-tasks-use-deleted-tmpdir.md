# Resumed tasks use an ended job's TMPDIR

**Found by.** An independent test of the Slurm integration.

**Symptom.** On a site with a `TMPDIR` for each job, every task that a later `slurm exec` resumed failed in `mktemp`.

**Cause.** The first job's value was stored with the tasks.

**Fix.** `TMPDIR` is no longer inherited; see [tmpdir-is-unset-in-commands.md](tmpdir-is-unset-in-commands.md). Tasks
that a client of 0.4.0 submitted keep their value, which cannot be told from an explicit export.

**Tests.** `tests/reproductions/slurm/exec_resumed_tasks_use_deleted_tmpdir.py`. In
`tests/agent/test_private_directories.py`: `test_local_cluster_shows_the_machine_tmp_and_replaces_tmpdir`.
