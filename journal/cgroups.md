# Enforcing memory and cores

## Problem

A task with `memory_mb=100` used 3 GB unnoticed. One such task can make the kernel kill a neighbor or the agent.

## Getting a child into its cgroup

The init starts commands with `posix_spawn`. These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| `clone3` with `CLONE_INTO_CGROUP` | It needs no migration, but `posix_spawn` offers it only from glibc 2.39. A raw `clone3` would be a second way to start a process, and would run Python in the child |
| Write the child's pid after the start | What the child has forked by then stays outside the limit |
| A shell that moves itself and then executes the command | It changes the errors of a failed start, and dash drops exported Bash functions from the environment |
| The init enters the cgroup, starts the child and leaves (chosen) | Two migrations for each attempt |

A migration can wait for an RCU grace period, which is milliseconds. So the init of a spare already sits in the cgroup that
a run's ranks use, and a handoff to an urgent request migrates nothing. The cost for each task has not been measured: the
only kernel with cgroup v2 controllers at hand was emulated. If it limits a node's task rate, use `CLONE_INTO_CGROUP`.

The limits are written after the init has left. Otherwise a `memory_mb` of 1 would kill the init with the task. Each attempt
gets a new cgroup, because a reused one would be charged for the files that an earlier task left in `/dev/shm`. For the
same reason a worker serves only requests with the limits that it started with.

## Decisions

- `memory.oom.group` is set. Without it the kernel kills one process, and a shell script goes on and exits with 0.
- Cores are a quota and a weight, not a cpuset. Slots need not equal cores, and binding needs the machine's topology.
- The agent is protected by a limit on all commands together, not by `memory.min`, which has no effect unless
  `system.slice` has one too. Commands also get a higher `oom_score_adj`, and the highest if they state no `memory_mb`.
- The files stay root's, so a task cannot raise its limit. The init has become the user by then, so it keeps
  `CAP_DAC_OVERRIDE` permitted and raises it only around its own writes. If it were effective at the spawn, the child would
  have it until the exec, and could start in a directory that its user may not enter.
- The unit passes `--cgroups`, and the agent does not detect a delegation. systemd marks one only in recent versions, and a
  wrong guess would rearrange somebody else's cgroup.

## A success after an OOM kill

`producer | sort > rows` succeeded with a part of its rows when the kernel killed the producer. `memory.oom.group` covered only tasks
under `--cgroups`. Ranks and steps share the init's cgroup, and an agent in a Slurm job or a local cluster has none of its own.

| Option | Verdict |
| --- | --- |
| A cgroup with `memory.oom.group` for ranks | It adds two migrations to each handoff, and does nothing without `--cgroups` |
| Read the victim's pid from the kernel's log | It needs privileges, and the pid is gone by then |
| Blame the attempt with the largest `ru_maxrss` | A guess. That value lacks a victim for which its parent did not wait |
| Repeat every suspect as `lost` | The culprit is repeated too, and makes its neighbors suspects again. So only [exits with 0, three times](bugs/oom-kill-fails-other-tasks.md) |
| **Compare the `oom_kill` counter of the smallest enclosing memory cgroup at the start and at the end** | Chosen. It is one `pread` at each, on cgroup v1 and v2, and needs no privileges. Without a memory cgroup it is that of `/proc/vmstat` |

The counter names no victim, so innocent neighbors can fail, with the reason. That is the price of no false success.

To lower it, a task that itself ended with -9 or 137 at first accounted for one kill. That was a guess, and it let a truncated pipeline
succeed in two ways. The task took the only kill since a neighbor's start, although its own was an earlier one; taking the earliest fixed that.
And a task that `timeout -s KILL` had ended took a neighbor's kill, which a sweep with limits on both time and memory makes likely. Nothing that
the init can read tells those two deaths apart, so the attribution was removed. Without `--cgroups`, one kill now voids every command of its node.

In the guest, a rank under `--cgroups` and a task without it had exit code 0 before the change, and have 137 after it, as does a step.

**Peak memory** had two errors. `ru_maxrss` of a child starts at the resident set of the init that it was spawned from, so `echo` had
22 MB. And a shell that is killed has not waited for its child, so a task that was killed at 2.7 GB had 24 MB. The init now adds the
orphans whose tags it has read, and reports no peak that is not above both its own and that of every orphan that it could not attribute.
`memory.peak` was rejected, because it includes the page cache and needs `--cgroups`.

## The test

The guest boots systemd from a read-only 9p view of the machine and starts the supplied unit. With KVM inside a virtual
machine the guest hung before its first log line, so it is emulated. The first version of the restart test failed for a
reason of its own: the restart pulled in `sysinit.target`, which boots the rest of the system.
