# Open MPI's `mpirun` started one rank for each core

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** With `--ranks-per-node 1` on 2 nodes of 32 cores, the world had 64 ranks.

**Cause.** Open MPI gives a host that its file names once, without `slots=`, a slot for each core.

**Fix.** A `--once` run has a second host file with `slots=` for Open MPI. `NODELEASE_HOSTFILE` keeps its format, which
Hydra, Dask and users' scripts read.

**Cost.** `mpirun -n` above the run's rank count now needs `--oversubscribe` with one rank on each node too, as it did
with more.

**Tests.** `tests/reproductions/scheduler/mpirun_ignores_one_rank_per_node.py`.
