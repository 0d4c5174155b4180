# A cluster inside one Slurm job

**Problem.** A user without an administrator has a few nodes until a time limit, and other nodes in the next job.

## Layout

Three store members on node-local disks would have to be copied out before every job ends, and a SIGKILL would
lose acknowledged tasks. One member in the shared state directory needs no copy, and Slurm ends the job anyway
when its batch host fails. Only that option was built. Nodes are named by their index in the job, so the ledger
treats the next job's agents as restarts and does not accumulate every host that it has seen.

`flock` is local to a node on some parallel file systems, so a job claims the directory with an atomic symbolic
link, after `squeue` shows that the previous job has ended.

## `scancel` failed tasks

The first version passed its one `scancel` test. Repeating it showed a wrong result: in 1 of 4 jobs, 2 of the 16
tasks in all were recorded as failed with exit code -15. Slurm signals every process of a step, and a task's exit
reached the store before its agent handled its own SIGTERM.

- A SIGTERM handler in the containment's init costs nothing, but helps only if Slurm signals parents first, which
  we cannot rely on. Not built.
- Reclassifying exit code -15 misses tasks that handle the signal. Not built.
- First fix, released in `f3a2072`: hold a success for 0.1 s and a failure for 1 s, and report it as `lost` if the
  agent is stopping by then. The same experiment then failed 0 of 32 tasks in 8 jobs. That is a time bound and no
  proof, and it limited a slot to 10 tasks a second.

The root cause is in `slurmstepd`, which calls `kill` for one pid after another. `proctrack/linuxproc` builds its
list by prepending, so it signals children before parents, and the agent comes last. No wait can be long enough,
because `slurmstepd` can be descheduled between two calls. We looked for an event that provably precedes the first
task's signal:

| Candidate | Why not |
| --- | --- |
| The job's state in `slurmctld`, which changes before any signal | It is a proof, but needs an `squeue` after each exit, on every node |
| The SIGCONT that Slurm sends to every process before SIGTERM | `_rpc_timelimit` sends steps SIGTERM without it, at a time limit and at a preemption. A resume sends it too |
| The "CANCELLED AT" line in the step's error output | Only the step's first node writes it |
| A process inside the containment, beside the tasks | Its place in the order depends on pids, which wrap around |
| Leaving Slurm's process tracking by a double fork | It defeats the site's clean-up, and does nothing under cgroups |

**Chosen: a witness.** `linuxproc` emits the subtrees of a process's children in ascending order of pid, and then
the children. So a supervisor forks one child for the witness and then the agent, and starts again if the pids
wrapped between the two forks. Our first sketch made the witness itself a child of the supervisor. Reading
`_get_list` showed that it would come after all tasks, so it is a grandchild. The witness blocks every signal, and
the agent reads its `ShdPnd` mask, which `kill` sets before it returns. Nothing depends on the witness or the agent
being scheduled.

It costs three idle processes on each node and one read of `/proc` for each batch of outcomes, and removes the
delay. `make test-slurm` checks in `slurmd`'s log that the witness gets the first SIGTERM on every node. An agent
test signals only the witness, which is the worst case of any delay. The order is not documented, and is the same
in the source of 22.05.8 and 26.11.2. `proctrack/cgroup` was read but not run. It sends tasks only SIGKILL unless
`SignalChildrenProcesses=yes`, and cgroup v1 lists by pid, so after a wrap only a delay covers that combination (caveats.md).

## Orphans after SIGKILL

With `proctrack/linuxproc`, a child of the user's script outlived `scancel --signal=KILL`: it had been reparented,
so Slurm no longer found it. A watchdog shell now leads the command's process group, and kills the group when its
pipe from nodelease closes.
