# MPICH's ranks sometimes spin before the first collective (outside nodelease)

**Found by** the launch benchmark, and again by a run of the Slurm suite, where `test_world_on_the_pool[pypi-mpich]` hung.

**How it showed.** No rank printed anything until the walltime ended. Backtraces showed the ranks polling in libfabric, inside `MPI_Init`.

**Cause.** With `MPIR_CVAR_CH4_NETMOD=ofi` and only a loopback interface, PyPI's MPICH 5.0.3 selects libfabric's `sockets` provider
(`MPIR_CVAR_DEBUG_SUMMARY=1` prints the choice). The hang was seen only with that provider, and it needs no nodelease. The defect
inside libfabric or MPICH was not located. Each run below had 3 nodes of 2 ranks, on one loaded machine.

| Launcher | Hangs with `sockets` | Hangs with `FI_PROVIDER=tcp` |
| --- | --- | --- |
| MPICH's `mpirun -launcher fork`, without nodelease | 7 of 28, and 3 of 19 | 0 of 102 |
| nodelease beside Slurm | 2 of 73 | 0 of 92 |
| nodelease 0.4.0 beside Slurm | 3 of 67 | Not run |

**Change.** The test sets `FI_PROVIDER=tcp` for this MPICH; its assertions are unchanged. nodelease itself sets no provider, because that
would override the choice of a site's network hardware. The hang has no test of its own: it is random, and is not in this project's code.

**Tried before.** 70 requests in a row on 2 nodes of 2 ranks did not reproduce it. The benchmark and Debian's build were not run again.
