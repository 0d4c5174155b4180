# A pilot's tasks on a node share a session (K-24)

**Found by.** A reading of the code.

**Symptom.** A task's session id was not its own pid, so `pkill -s 0` in one task reaches the others.

**Cause.** Each command got only a new process group.

**Fix.** On a site, each command leads a new session. A local cluster keeps its one session, and the bug: with autogroup
scheduling, each task would get the CPU share of a store member, which [has delayed commits](../handoff-latency.md).

**Cost.** `setsid` at each start, which [took 3.8% of a profile](../task-throughput.md) with autogroup scheduling.

**Tests.** In `tests/agent/test_former_owner.py`: `test_task_leads_its_own_session`, and
`test_task_of_a_local_cluster_leads_its_own_session`, which is expected to fail.
