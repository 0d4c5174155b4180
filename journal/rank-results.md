# Who decides how a rank has ended

## Problem

The leader ended every open rank at the walltime. That timer decided things that only the node knew, in three ways:

| Found by | Events | Result |
| --- | --- | --- |
| Promise check, seeds 308 and 881442 | The leader was cut from a node for longer than the walltime, from just before the commit | `lost`, and the command never ran although its deadline was far |
| Promise check, seed 2665762 | A rank exited 0 after 1.3 s. The leader was cut off until after the walltime of 5 s | `timed_out`, and the request `failed` |
| Review | A rank exited 0, then its agent restarted during a failover. Exits were stored only with the run's end | `lost`, after `show` had said `exited` |

## Options

| Option | Verdict |
| --- | --- |
| Fence the node at the walltime, and let a later report correct the result | A final result would change |
| Wait for every rank until `outage_limit_s` | A dead node delays the result of a 5 s command by 10 minutes |
| **Only an agent reports `timed_out`. A rank without a report is `lost` `node_timeout_s` after the walltime, or after the last time at which it could start** | Chosen. The other nodes report their own end, so they are free on time |
| Store the run at each rank's exit | 4,000 writes of a record with 4,000 ranks |
| **Store it 1 s after a rank's exit** | Chosen. An exit is lost only if its agent and the leader both die in that second |

None was timed; the rejected ones were not built. The loss after the walltime was [removed later](bugs/walltime-shortens-silence-timeout.md).

## What the change broke

A run could now be open after its end time, which four other places had assumed impossible. Reviews found three, and the unit tests one.

- The planner took a dead node with a past end time for available. A job of 3 nodes waited 612 s beside 3 idle nodes.
- The urgent quota counted the whole request for 131 s instead of 5 s.
- An extension was accepted after every command was dead.
- The model agents of the unit tests and of the trace replay had left the walltime to the leader. They now enforce it, as real ones do.

## A stalled init: report only what was observed

On 1,000 nodes whose host was starved of CPU, four loads reported about 80 ranks that had run and exited as `not_started` or
`lost`. Stopping or spinning one init reproduces it. `not_started` had four sources, and none was a proof:

| Source | What had really happened |
| --- | --- |
| The walltime ended without a start report | The init had started the command, and stalled before it sent the report |
| The agent found the init stopped and childless at the deadline | The init had already reaped the command |
| One of a node's ranks missed the deadline | The others were running |
| The init saw no exec yet, reported that, and then killed the child | The exec could complete in between. This one was found by reading |

**The rule.** `not_started` needs proof for every rank of the node, and any other end without an exit code is `lost`. The proofs
are: no containment was opened; the child still has `PF_FORKNOEXEC` after its SIGKILL; or the stopped init has no child, and its
`cminflt` is 0, so it has never reaped one. The leader applies the rule to agents of 0.5.0 too.

That makes the answer true, but `lost` is still a failure. These were the ways to keep the exit:

| Option | Verdict |
| --- | --- |
| The agent reads zombies' exit codes from `/proc`, or from pidfds on Linux 6.15 | Not built. An exit code is not a result: the output is in the init's memory and pipes, and so is the knowledge of leftover processes and OOM kills. An orphan's zombie also looks like the main process. It would be a second copy of the rules for a success |
| Set a run's kernel timer 30 s after the walltime, as a pilot's is at the end of the lease | Not built. With the keeper stalled too, the command would run past its walltime |
| The agent sends SIGCONT 1.5 s before the deadline, as in 0.5.0 | It fails when the agent is paused with the init, which is the usual case |
| **A kernel timer resumes the keeper, which resumes the init every 25 ms from 1.5 s before any deadline** | Chosen for pauses, of tasks and ranks. It replaces the agent's timer |
| **At a run's deadline the keeper stops the commands of an init in state R or D, and only then moves its timer, by up to 28 s** | Chosen for starvation. If the keeper gets no core either, the timer fires as before |

A walltime could also run out before the start. It now begins anew whenever two thirds have passed without a start report, until
the deadline for the start. A shorter interval was rejected, because each change of the end time is a commit and a message to
every node of the run, on a host that is already overloaded.

Of the 34 tests that were run against 0.5.0 for this, 17 fail there. The fault simulator now stalls inits around a start, and its
check `observed_state` finds the former rule as a planted bug. The 1,000-node loads have not been repeated.

### What remains, and why

- **An init that cannot run at a firm deadline loses its exits.** A lease and a loan end with SIGKILL and no help from any process,
  since another attempt or owner follows. The same holds at a walltime if the keeper is starved too, or the init is frozen or
  traced. The task runs again, and the rank is `lost`. Only a recorder outside the namespace would change that.
- **`timed_out` means "seen running in the last second".** It is wrong if the command exits in that second, and neither the init nor
  the keeper runs again. Demanding an observation in the last 0.1 s would give `lost`, which `--restarts` repeats, for every real
  timeout that meets such a stall. Either answer is a failure, and far more commands time out than exit in their last second.
- **A start can follow its deadline.** No system call starts a process only before a given time. One would not help either: a process
  can lose its core between the exec and its first instruction. The agent kills an init that it finds stopped there. The rank of a
  later start is reported as what it is, `running` or `exited`.
- **An exit that waits for its log is known to the node and to the leader's memory.** If both die in those at most 10 s, the rank
  is `lost`, which is true. Storing the exit earlier would show a result whose log is incomplete, or cost a second commit.

## Silent ranks and deleted logs

A missing file meant either. Guessing from the rank's state failed twice: first a silent rank that had timed out was an error, then
its deleted log was empty, and a silent cancelled rank was still an error. The agent now reports the log's size with the rank's
end, and the run stores it. A rank that times out also waits up to 2 s for its log, so that a file that is due exists.
