# Starting commands without a thread handoff

Since [no start may block the init](../docs/containment.md), each `posix_spawn` ran on a second thread, while
the event loop waited for it. The first timing of that design showed what it cost. The machine had 32 vCPUs (AMD EPYC)
and ran nothing else. One pilot had 32 nodes of 7 slots, and the versions alternated.

| Version | The init's CPU time for each task | Tasks a second | 0.3.1 in the same series |
| --- | --- | --- | --- |
| A handoff for each start (`a42e577`) | 744, 761, 720 µs | 11,333, 11,456, 11,907 | 303, 275, 281 µs; 14,630, 15,483, 14,954 |
| Kept: a takeover, and less Python for each start | 620, 464, 521 µs | 9,842, 11,819, 10,799 | 365, 360, 383 µs; 12,016, 12,571, 11,699 |

The second series had a slower host, so only its ratios compare: 0.82, 0.94 and 0.92 of 0.3.1, against 0.77, 0.74 and 0.80.
The two changes were timed apart only on a busy machine, once each. There the init used 948 µs at first and 810 µs with the
takeover alone, against 449 µs for 0.3.1. So the guess that the context switches were most of the cost was wrong.

A third series, of the final version `18b97f3`, gave 11,803, 12,776 and 13,270 tasks a second against 13,583, 13,626 and 15,184, with 437 to 475 µs
in the init against 282 to 319 µs. The light storm with grace 0 took 0.306, 0.254 and 0.271 s before these changes (0.3.1: 0.271, 0.210, 0.220 s), and
0.407, 0.255 and 0.254 s after them (0.3.1: 0.223, 0.226, 0.222 s). The regrowth stayed at 0.8 to 1.0 s, twice that of 0.3.1. So the regressions are
smaller or unchanged, and none is gone. Two further series were discarded for an overloaded host or for the bug below.

## Options

| Option | Verdict |
| --- | --- |
| **The loop's own thread makes the call, and a standby thread takes over the loop after 10 ms** | Kept. A call that does not block costs two `setitimer` calls and no context switch |
| Spawn directly when the program and the directory are on a local file system | An interpreter in a `#!` line or in the ELF header can still be on a hung mount. Not built |
| `clone` without `CLONE_VFORK` | The child cannot run Python in a shared address space, and a full fork costs milliseconds. Not built |
| One handoff for all starts of a batch | It saves nothing when tasks end one at a time. Not built |

Capabilities and the parent-death signal belong to a thread, so each thread sets them when it takes over. SIGCHLD is read
from a signalfd, because the kernel could deliver it to a thread that is blocked in a hung mount.

## The Python on the path

Half of the init's samples were in the interpreter, whose code and data are cold after every exec on the node.

- Each entry of `/tmp` or `/dev/shm` that a command names cost an open, a `statx`, a close and an `ExitStack`. An entry that
  is already mounted now costs one `statx`.
- The environment went through an array of `c_char_p`. It is now encoded in one pass, and the file actions are cached.
- Every init compiled the pattern of temporary paths, which under a profiler took 3 ms of its 21 ms. The agent now compiles it.

## A bug of the first version

After a takeover, the init must find the blocked thread's child in `/proc`. It took the newest child with the attempt's
tag. But the main thread also adopts orphans, so after a late takeover it took a task's daemon for the main process, and the
task stayed `running`. A stress run with a takeover after 0.2 ms passed, because the bug needs a late takeover and not an
early one. Three storms on 1,000 nodes did not finish, and two fault tests failed on an overloaded machine. The init now takes the
oldest such child.

## What remains

Each grant still costs its mounts, three directories on disk, a thread, and a shell with `rm` for its temporary files. In a
profile of the storm on 1,000 nodes, that deletion had 7% of the samples. A pilot's regrowth waits for this work when
the urgent command is shorter than the creation of the spare.

[light-storm.md](light-storm.md) continues this, and shows that the pilot, and not the init, limited the task rate.
