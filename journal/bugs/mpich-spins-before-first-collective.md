# MPICH's ranks sometimes spin before the first collective (open)

**Found by** the launch benchmark (K-33). It also occurred in 1 of 70 runs of MPICH's own `mpiexec`, without nodelease.

**Tried.** 70 requests in a row of the tests' MPI program, with PyPI's MPICH on 2 nodes of 2 ranks, all printed their worlds. It did not reproduce,
so it has no test. Debian's build was not run again, and the cause is unknown.
