# `NODELEASE_RANK_COUNT` differs between the nodes under `mpirun`

**Found by.** An independent test, as a lead.

**Symptom.** With 3 nodes of 2 ranks, the first node's ranks got 6 and the others 1, under MPICH and under Open MPI.

**Cause.** `mpirun` starts its daemon on each other node through the remote shell, which is a step of one rank.

**Fix.** A remote shell gets the run's count, as the script does.

**Cost.** A command that a script starts with `NODELEASE_RSH` also gets the run's count, and no longer 1. `NODELEASE_RANK` stays 0
under `mpirun`, which assigns the ranks itself.

**Test.** `test_ranks_of_mpirun_get_the_rank_count_of_the_run_on_every_node` in `tests/launch/test_steps.py`.
