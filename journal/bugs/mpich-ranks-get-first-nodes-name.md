# MPICH's ranks get the first node's name

**Found by.** An independent test of the clients and connectors.

**Symptom.** Under MPICH's `mpirun`, all ranks had the first node's `NODELEASE_NODE` and `NODELEASE_NODE_RANK`.

**Cause.** Hydra copies its environment over that of each proxy, and has no setting that excludes a name.

**Fix.** `HYDRA_ENV=none` turns that off. Alone, it would lose what a job script exports, so Hydra calls the remote
shell with `--export-all`. That passes the variables of `mpirun`, and the node's own `NODELEASE_` variables take
precedence. It reads them from `/proc` and starts no shell, because `/bin/sh` drops exported functions and
`nodelease-rsh` changes `PYTHONPATH`.

**Cost.** `-genvnone` and `-genvlist` withhold nothing. A script that replaces the launcher or
`HYDRA_LAUNCHER_EXTRA_ARGS` must unset that variable and `HYDRA_ENV` first.

**Second fix.** `-genvall` still copied the values, and it is Intel MPI's default. That launcher ignores `HYDRA_ENV=none`
and `I_MPI_HYDRA_ENV=none`. Its option `-genvnone` works, but only the user can pass an option. So a `--once` command no longer
has the two variables, and there is nothing to copy. The first node's ranks are children of `mpirun`, and lose them too.
`HYDRA_LAUNCHER_AUTOFORK=0` sends MPICH's through the remote shell, which sets them. Under Open MPI and Intel MPI they are unset
there, but never another node's.

**Tests.** In `tests/launch/test_steps.py`: `test_ranks_of_hydra_get_their_node_and_the_variables_of_the_script` and
`test_no_rank_of_mpirun_gets_another_nodes_name`.

**Open.** A `--once` script that reads `NODELEASE_NODE` gets an empty string, which an independent test reported. With the variable restored, all three ranks under
the current `impi-rt` printed the first node's name, with and without `-genvall`, although its help calls the default environment "secondary". Its program
reads `-genvexcl` only from the command line and from `mpiexec.conf` in the installation, the home directory or the working directory. So one of the two is wrong, and
ranks that all write one node's file lose more. `test_script_of_a_run_with_once_gets_its_node` is expected to fail.
