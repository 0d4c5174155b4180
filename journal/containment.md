# Containment: attribution, succession and who writes outcomes

Earlier measurements selected one PID namespace for each ownership, with the kernel timer in the init's parent. They left the questions below open. Figures are from real processes on a shared 32-vCPU machine at a load of about 2. Options without figures were rejected by reasoning, not built.

## Attributing a daemon to its attempt

A retry must not overlap the daemons of the attempt before it, but all attempts of an owner share one namespace.

| Option | Verdict |
| --- | --- |
| Process group or session | `setsid` escapes |
| A variable in `/proc/PID/environ` | `env -i` escapes |
| A subreaper or nested namespace for each attempt | One more process for each slot, and a Python fork (1.4-2.1 ms, against 0.4 ms for `posix_spawn`) |
| A cgroup for each attempt | Needs root or delegation |
| **The soft `RLIMIT_LOCKS` as a tag** | Inherited by everything, not enforced, one `setrlimit` for each launch |

The init inspects only its own children, and only when it has more of them than running attempts. Tags are read from `/proc/PID/limits`, because `prlimit` fails on setuid programs. A program that forks, exits and calls `setsid` in a loop was dead at its outcome in 20 of 20 trials (a lock that it held was free), within 0.09 s of its launch, of which it ran 0.05 s.

One agent with 8 slots ran 920 `true` tasks a second, with TLS, the spool and confirmations (one run of 3,000).

## The successor's proof

The first plan was to note each init's pid and start time in the run directory, and to search the process table when that is gone. A first start looks the same as a lost directory, so 1,000 new agents on one machine would all search. The search therefore had to be cheap, and then the notes add nothing.

| Search by | Cost for each process (3 runs over 375 processes) |
| --- | --- |
| A name in `/proc/PID/comm` | 19-23 µs |
| **The hard `RLIMIT_LOCKS`, by `prlimit`** | 1.8-2.1 µs |

A lock or an abstract socket held by the init would need no search, but is no proof: the kernel closes an init's descriptors before it kills the rest of the namespace.

## The parent-death race

`getppid()` is 0 in an init, so it cannot check for a keeper that died before `prctl`. It polls a socket to the keeper instead: a dying process closes its descriptors before its children are signalled. It does so again after `setuid`, which clears the setting. The same socket holds the init back until the timer is armed; otherwise a stopped keeper would let commands start with no lease.

## Who kills, and who writes outcomes

Killing the init through its pidfd is the fastest way to clean a node, but it discards the status of a task that has ended and is not yet reaped, and that task would run again. So the init kills: main processes first, then the rest. A main process with any status but SIGKILL had ended by itself. The other order is wrong, because a shell can see its child die and exit 0. The agent kills the init only after 2 s. A shorter timeout would trade finished results for latency on an overloaded machine, and a slow node gets a substitute anyway.

The spool has one file for each outcome, not a log: confirmation is an unlink, and nothing needs compaction.

The init becomes the owner's account for good, after opening the spool and output directories. Staying root would need a fork for each launch, because `posix_spawn` cannot change the account.

## A private /proc

With the host's `/proc`, `/proc/$$` is another process, so tools such as `ps` and psutil give wrong answers inside a task. The mount is part of creating the spare, off the handoff's critical path.
