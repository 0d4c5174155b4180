# A loan returns late if its agent is stopped and its node is starved

**Found by.** CI on a starved machine; see [slow-tests-starve-each-other.md](slow-tests-starve-each-other.md).

**Symptom.** In `test_loan_returns_on_time` with all daemons stopped, one of four nodes held its lock at the return time.
That run's logs are lost. Three copies of the test at once, on four cores:

| Busy sessions for each core | Failures | From the timer to the last task's exit |
| --- | --- | --- |
| 6 | 0 of 6 | 0.15 s |
| 4, some with 24 processes that fork | 0 of 6 | 0.32 s |
| 12 | 0 of 3 | 1.1 s |
| 40 | 4 of 6 | About 3 s |

**Cause.** The timer kills only the keeper. The kernel signals the init after it has freed the keeper's address space,
and the tasks after it has freed the init's. So three exits wait for a core in sequence, and the nodes of a local
cluster share the CPU time of one session. Samples of `/proc` showed no wait for the disk. They showed two waits for the
lock of a mapped file, which all processes that map it share.

**Tried and failed.** The init killed its processes itself at the timer's time, so that they waited for neither exit.
Again 4 of 6 runs failed: only 9 inits got that far before their keepers' exits killed them, and killed tasks need a
core too.

**Limit.** No margin bounds an exit that gets no CPU, as in
[heavy-tasks-outlast-loan.md](heavy-tasks-outlast-loan.md).

**Tests.** The four cases with stopped agents in `tests/cluster/test_loan_return.py` and `tests/loans/test_loans.py` have
the mark `exclusive`, like the agent's own test of the kernel timer, so no other test competes with them. Their limits
are unchanged. They add about two minutes to `make test`.
