# Open MPI steps that started together deadlocked the step server

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** The ranks stayed in `MPI_Init` until the walltime.

**Cause.** The server yielded between its connection to libpmix and the rank's greeting. The library's thread blocked on
that greeting, while another step's registration blocked the event loop on that thread.

**Fix.** The connection and the greeting are one step of the event loop.

**Cost.** A blocking connection on loopback for each rank.

**Tests.** `tests/launch/test_pmix.py`, which fails each time without the fix.
`tests/reproductions/scheduler/concurrent_mpi_steps_deadlock.py` depends on a race, and passed its one run before the
fix too.
