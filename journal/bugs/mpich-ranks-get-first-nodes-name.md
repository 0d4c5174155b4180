# MPICH's ranks get the first node's name

**Found by.** An independent test of the clients and connectors.

**Symptom.** Under MPICH's `mpirun`, all ranks had the first node's `NODELEASE_NODE` and `NODELEASE_NODE_RANK`.

**Cause.** Hydra copies its environment over that of each proxy, and has no setting that excludes a name.

**Fix.** `HYDRA_ENV=none` turns that off. Alone, it would lose what a job script exports, so Hydra calls the remote
shell with `--export-all`. That passes the variables of `mpirun`, and the node's own `NODELEASE_` variables take
precedence. It reads them from `/proc` and starts no shell, because `/bin/sh` drops exported functions and
`nodelease-rsh` changes `PYTHONPATH`.

**Cost.** `-genvnone` and `-genvlist` withhold nothing. A script that replaces the launcher or
`HYDRA_LAUNCHER_EXTRA_ARGS` must unset that variable and `HYDRA_ENV` first. An explicit `-genvall` still copies the
first node's values, as it asks.

**Test.** `test_ranks_of_hydra_get_their_node_and_the_variables_of_the_script` in `tests/launch/test_steps.py`,
`tests/reproductions/scheduler/mpich_ranks_get_first_nodes_name.py`.

**Open.** Intel MPI's `mpirun` has the same bug. It ignores `HYDRA_ENV=none` and `I_MPI_HYDRA_ENV=none`. Its option
`-genvnone` with `I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS=--export-all` works, but only the user can pass an option.
