# A starved supervisor repeats finished tasks

**Found by.** A load on a starved machine; see [working-init-killed-as-idle.md](working-init-killed-as-idle.md).

**Symptom.** If the supervisor gets no core between a command's exit and the end of the node's lease, loan or walltime, the task
runs again, and the rank is `lost`.

**Cause.** The kernel timer kills the supervisor with the commands. Only the supervisor has their exit statuses and their pipes.

**Open.** The timer cannot wait, because the node's next owner or the task's next attempt relies on it. So a fix must establish the
success after the kill. These designs were examined, and none was built:

| Design | Why it fails |
| --- | --- |
| The timer kills only the grant's init, and the supervisor reaps later | `(sleep 6; echo 42 >out) &` has exit status 0 whether or not the kill has ended its background work. The init reaps those processes, so nothing remains that tells. That would turn a repeat into a [false success](reclaim-kills-background-work.md) |
| The agent holds a pidfd and the pipes of each attempt | The same. The status of a process that is not one's child also needs Linux 6.15 |
| The keeper reads the zombies' statuses before the deadline | It shares the supervisor's cores, so it is starved too |
| Process accounting in the grant's PID namespace | The kernel does record each exit and its signal, so this could work. It needs root, writes to a disk in the exit of every process, which is the handoff's path, and has no attempt's tag. The pipes would need a second holder as well |

So no design without the kernel's accounting can tell a finished attempt from a cut one. The present answers, a repeat and `lost`,
claim no result that was not observed.

**Test.** `test_task_that_has_exited_is_not_repeated_if_the_supervisor_is_starved_until_the_grant_ends` in
`tests/agent/test_starvation.py` is expected to fail.
