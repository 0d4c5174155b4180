# A node that forks no Python

## The problem

In 0.5.0 every grant had an init of its own, a forked copy of the agent, as process 1 of its PID namespace. One handoff cycle (a
pilot's tasks are killed, a command runs, the pilot returns) forked and ended two of them, and a third for the program check. On 8
quiet cores that cost a node's daemons 61 ms of CPU time, of which the page faults, forks and exits of those copies were about 20 ms.
A prototype with one long-lived process and a tiny process 1 needed 4 ms, and 1.4 times the latency of the C floor. With 1,000 nodes on
one machine the difference is the latency, because 300 nodes share 32 cores.

Smaller changes were tried first, on 75 of 250 nodes (155, 164 and 141 ms without any):

| Change | Latency, ms | Verdict |
| --- | --- | --- |
| A cached program check | 141, 153, 137 | Replaced by a lookup that forks nothing for a request |
| No reads of `/proc` at the close; no wake-up of the keeper | 169, 154, 140; 160, 148, 152 | Noise |
| The next grant prepared during the kill | 146, 146, 142 | 9 ms, and twice the latency after a lost victim |
| A spare with its pages touched ahead | 160, 222, 134 against 216, 162, 173 | Regrowth rose to 1 s |
| The spare 0.5 s after a pilot's grant | Regrowth 470, 469, 394 against 616, 530, 525 | Kept, as 0.25 s |
| Cached checks of the private directories | The init 23% cheaper for each task | Obsolete: those checks were deleted |

## The design

```text
agent
  keeper            the kernel timer
    supervisor      process 1 of the node's PID namespace; a set of threads for each grant
      cat           process 1 of the grant's PID namespace, with its own mount and IPC namespaces
      commands      in the grant's namespaces
```

**A grant is a set of threads.** Linux keeps namespaces, credentials, the session keyring, the umask, the affinity and the nice value for
each thread. So the code of the former init runs almost unchanged on a new thread, and the kernel discards what an owner has touched when
that thread ends. The prototype's single thread with `setns` would have had to reset each of these by hand, and a login of the owner can
renice a thread that has its effective user id. Limits and the cgroup belong to the process; a lock keeps the next containment from inheriting them.

**The account.** `posix_spawn` cannot change the user, but its child copies the calling thread's credentials. The thread has the owner's
effective id, and root's real and saved ids, so the owner can neither signal nor trace it. Only during a call does it have the owner's real
id too. `execve` then overwrites the saved id and clears the capabilities.

**The keeper stays,** although the plan was to delete it. It is now forked once.

| Without a keeper | Why not |
| --- | --- |
| The timer kills the supervisor, and `cat` exits at the end of its pipe | A stopped `cat` never reads that |
| `O_ASYNC` with `F_SETSIG` sends SIGKILL when the pipe closes | The kernel does not count that signal as forced, so a process 1 ignores it. From the source; not built |
| A parent-death signal in `cat` | It works, and is used. But without root, `setns` back to the supervisor's PID namespace is permitted only if its user namespace owns that one. So the supervisor must be a process 1, and then its own timer cannot kill it |

The keeper also resumes a stopped supervisor and spares a starved one, which needs a second process anyway. The outer namespace gives a
simple rule for every fault: kill the supervisor, and its exit proves all of its containments empty. A grant with a thread that is still
blocked in a file system ends that way too, because nothing else ends a thread.

**A former timer must not end the next grant.** A loan's timer is due 0.1 s after its close. Waiting until the keeper has disarmed it
would cost two wake-ups in each handoff. Instead nothing starts before the keeper has answered the first deadline, and an agent that finds the
supervisor dead without that answer repeats the grant's commands to a new one.

**Starting `cat`.** Only a member of a PID namespace can mount its `/proc` (before Linux 6.18) or set its next pid, and `posix_spawn` can
neither do that nor ignore SIGCHLD.

| Option | Verdict |
| --- | --- |
| `unshare --mount-proc env --ignore-signal=CHLD cat` | Three execs, and without root the first loses the capability to mount |
| A ctypes callback in a `vfork` child | Python on a foreign stack, under another thread's state |
| The whole former init in a `CLONE_VM` child | Keeps every orphan's exit status, but a stopped or killed child holds the GIL of its parent |
| `bash -c read`, `tini` or `catatonit` as process 1 | A new dependency, or signal handlers by which a task can end it |
| **`clone` into a chain of `makecontext` contexts, each a libc call** | One exec and no code of ours in the child. A failure shows in the shared `errno` |

None but the last was built.

## What it costs

- **Orphans belong to `cat`,** because the kernel lets no subreaper adopt across a PID namespace. They are reaped at once and send no signal, so
  the supervisor polls killed ones, from 1 ms on. `/proc/PID/task/PID/children` skips entries when a listed child is reaped during the read.
  So an attempt ends only after a listing all of whose processes still exist once their tags have been read.
- **The kernel discards an orphan's resource usage.** It is sampled from `/proc` instead, and an orphan that ends before the main process is
  not counted. Before, a large one made the peak unknown.
- **A kill of `cat` from outside** would look like SIGKILLs of the tasks. Its pipe closes before the kernel kills the namespace, so the
  supervisor checks that before each outcome, and the tasks are `lost`.
- **The descriptors of all containments are in one table.** Until its exec, a child can follow `/proc/self/fd/N`, so a working directory of that
  form reached the next owner's `/tmp`, and in 0.5.0 the directory of staged output. The child now closes them first. See [child-calls.md](child-calls.md). A table for each containment was rejected,
  because a module of the name service may keep a descriptor's number.
- A main process has the parent pid 0, as under `docker exec`.
- The faster proof by seccomp's strict mode is gone. `cat` exits in a fraction of the time of a Python process.

## An independent attempt to break it

Real agents, with and without root, got about 420 grants with tasks and 460 with ranks, while the agent, the keeper, the supervisor or `cat` was
killed or stopped at random. A lock that every process inherits showed whether a clean node was empty. No proof was false, no command started twice,
and no exit code or missed start was wrong. An agent also took over from a killed one of 0.5.0, and the reverse. Over 3,000 grants, descriptors, threads
and mounts were constant, and the supervisor's resident set rose from 25 to 35 MB in the first thousand and by 1 MB after that.

| Fault | Cause | Fix |
| --- | --- | --- |
| Commands outlived the kernel timer | A parent-death signal follows the exit of a thread, and `cat`'s parent also made file calls. SIGKILL does not end a FUSE request that the server has read | That thread only waits, so a grant has one more |
| A node never became clean | A supervisor that stopped directly after its fork held the socket whose end meant the keeper's death | The agent watches the keeper's pidfd, and finds the supervisor by its process group |
| A close took 35 s | Before the keeper's first answer the supervisor's pid is 0, whose CPU clock is the caller's, so it looked busy | Pid 0 has no CPU time |
| Later mounts were never visible | Containments copied the supervisor's mount namespace, which gets none from a private root | The supervisor stays in the agent's, and keeps its own `/proc` as a descriptor |
| Short grants leaked threads and descriptors | Each grant and each end restarted the timer that releases ended containments | It is postponed by at most 1 s |
| The next owner ran at nice 19 | A command can write `/proc/self/autogroup`, and all share the keeper's session | Each grant resets it |
| A grant got outdated groups | The age of a blocked early lookup counted from the grant | It counts from the lookup's start |

**A wrong guess:** that a task whose orphans keep exiting would leave no listing complete, and so hold up all outcomes. With 500 orphans and several
loops of forks on four cores, other tasks' outcomes took at most 0.4 s. Many more cores were not tried.

## Results

`storm.py --static --count 20 --warm-up 0 --task-duration 600 --pause 0.7 --node-cpu-time` took 300 of 1,000 real nodes on a quiet machine of 32
cores, alternately at `9c93b338` and `77f7410d`. Each value is the median of one run, and every gate passed. The later commit also has changes to
the scheduler. The floor was 0.034 to 0.052 s. The vCPUs waited 24, 30 and 2 s for the host in the earlier commit's runs, and 2 to 6 s in the others.

| | Before | After | Target |
| --- | --- | --- | --- |
| Start latency, s | 0.211, 0.200, 0.191; max 1.80 | 0.161, 0.164, 0.173; max 0.29 | 0.076: **missed** |
| Of which kill and proof, s | 0.110, 0.105, 0.103 | 0.106, 0.106, 0.110 | |
| Regrowth, s | 0.60, 0.59, 0.54 | 0.30, 0.32, 0.32 | 0.3: **just missed** |
| A node's CPU time for a cycle, with its commands, ms | 64, 63, 60 | 37, 39, 39 | |
| The same without commands, `cat` and other exited processes, ms | Not separable | 27, 30, 29 | 15: **missed** |
| Tasks a second on 32 nodes | 12,777, 12,745, 13,794 | 14,630, 13,457, 13,973 | |

Of the 29 ms, the supervisor has 13, the agent 11 and the keeper 0.6. The process for program lookups has 4, probably most of it for its one fork.

Each change alone, as ms for a cycle with commands, on 18 of 24 nodes and four cores of an overloaded machine:

| Commit | Three runs | Verdict |
| --- | --- | --- |
| Before the supervisor (`1df0d017`) | 112, 106, 132 | |
| The supervisor (`07282e53`) | 80, 91, 87 | The whole measurable gain |
| No log file for a silent rank (`93473a02`) | 73, 82, 93 | Noise here. The copier had used 10 ms of a single agent's 79 |
| A takeover after 25 ms, and a quick one only behind a hung call (`d5c2cf92`) | 68, 88, 93 | Noise. Under `strace`, each start had cost a thread |
| Fewer file calls (`1a637a0d`) | 81, 86, 87 | Noise |

**A wrong guess:** that the forks were nearly all of the cost. They were 40%. In a profile, a cycle still makes about 3,000 calls in the agent and
as many in the supervisor, with cold caches after each wake-up, and no function has more than a tenth. The prototype's 4 ms had no fence, spool,
account, cgroup or leftover processes.

The kill and the proof take as long as before. [Their profile](where-the-time-goes.md#on-one-machine-with-the-persistent-supervisor) has the reasons.
