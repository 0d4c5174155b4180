# A submitter that has called `MPI_Init` breaks its job's world

**Found by.** An independent test of the clients and connectors.

**Symptom.** Every rank aborted in `MPI_Init`.

**Cause.** Open MPI sets variables that describe the caller's own world, such as `OMPI_MCA_ess`, and the job inherited
them.

**Fix.** `--export ALL` omits the variables that identify a world of Open MPI 4.1, as a singleton or under `mpirun`.

**Cost.** A user's own `OMPI_MCA_pmix` or `OMPI_MCA_ess` needs `--export ALL,NAME`.

**Test.** `tests/reproductions/scheduler/mpi_submitter_breaks_world.py`.
