# The light storm after the robust node

## The problem

Private directories, starts that cannot block, staged output and supervised ranks made the node slower on light work. At `73f23e4`,
300 of 1,000 nodes on 32 cores regrew in 0.81 to 1.24 s against 0.39 s in 0.3.1. A request with grace 0 took 0.255 s against 0.223 s, the default grace
added 0.1 s, and one pilot ran 11,800 to 13,300 tasks a second against 13,600 to 15,200. The target for the storm is a p99 of 0.12 s.

## Method

`storm.py --static` runs a static C probe, because the Perl probe alone costs 7 ms a node. `perf record -a -k boottime` was cut into each
request's steps and summed by process. Three set-ups were used:

| Set-up | Good for |
| --- | --- |
| 300 of 1,000 nodes on 32 idle vCPUs (AMD EPYC) | Every latency below, unless it says otherwise. Most variants ran once, with 12 to 25 requests, so 0.01 s means little |
| 75 of 250 nodes on 8 vCPUs | Profiles. It is bound by the nodes' CPU time, and the larger one partly by the leader, so the two can disagree |
| One real agent under a scripted leader, on a busy machine | CPU time and page faults of each process and step |

A first profile on a machine with other work showed a p50 of 3.8 s and was useless. Then the profiler's own variables named a path under `/tmp`, so
every start mounted that entry: the benchmark's environment is part of the workload.

## The roofline

Milliseconds of a core for each taken node, on the 32 cores, before the leader's deferral below. One millisecond is 9.4 ms of latency if
all cores work, and 300 ms if only the leader does.

| Process | Kill and proof | Commit and start | The C floor has it |
| --- | --- | --- | --- |
| The probes' exits and start | 1.03 | 0.61 | Yes |
| The inits | 2.67, of which page faults 0.62 | 2.06, of which page faults 0.77 | Only `kill`, `wait4` and the spawn, 0.5 |
| The agents, with TLS | 1.22 | 1.53 | Two messages |
| The keepers | 0.09 | 0.20 | No |
| The three schedulers | 0.31 | 0.25 | Two broadcasts |
| etcd, pilots and the client | 0.47 | 0.36 | No |
| Idle | 3.00 | 2.73 | Little |

| Step | Limit | Measured |
| --- | --- | --- |
| Request, program check and plan | Two HTTP calls and one fork, about 3 ms | 6 ms |
| Intent, kill and proof | The floor's 22 ms and a commit. With our 5.8 ms a node, 54 ms after the plan's 15 ms | 97 ms |
| Commit and starts | The floor's 14 ms and a commit. With our 5.0 ms a node, 47 ms after the commit's 20 ms | 71 to 80 ms |

So these CPU times allow about 0.14 s, even with perfect use of the cores. A p99 of 0.12 s needs about half of today's CPU time on the nodes.
That time has no hot spot. A Python process that wakes with cold caches takes 0.15 ms for one `recv` and one system call, and a handoff needs about
ten such wake-ups on a node. Each first write of an init to a page that it shares with its keeper costs 4 µs more, 270 times.

## Causes and changes

| Cause | How it showed | Change | Its gain alone |
| --- | --- | --- | --- |
| A shell and `rm` for each grant | 8.5 ms a node and request, and the agent's `vfork` | A thread deletes up to 64 entries of each directory, and `rm` only the rest | Those 8.5 ms became 1.0 ms. With the next row, regrowth fell to 0.60 s |
| The host file expanded each name with its own regular expression | A third of the agent's time for a Grant | String operations | 2.8 to 2.3 ms in the scripted agent |
| The init unpacked, scanned and encoded the inherited environment for each task, and each attempt was a reference cycle | 440 µs a task against 300 | Cached for each submission; no cycle | 350 to 385 µs. Timed only with the split of `init.py` |
| The standby thread's exit preceded the proof | 0.4 ms in the kill step | It exits after 50 ms without an event | 0.2 to 0.7 ms in the scripted agent, and 0.5 ms more for the next start. Lost in the noise on 8 cores |
| Each shrunk pilot caused a plan of the queue, which read all 300 nodes | Four or five plans of 4 to 11 ms between the intent and the commit | The leader defers them while proofs arrive, for at most 0.5 s | Not timed alone. The kill step was 96 to 99 ms before it, and 88 to 102 ms in the final runs |
| A notice had a report of its own, a message for each outcome, a round trip for the close, and no deferral | The kill step took 160 ms against 98 ms | One report, one message, and the init closes by itself | The default grace costs 9 to 13 ms, and not 65 ms |
| The account was looked up after the Grant | Not in this benchmark, which has no directory service | The Revoke names the user, and the spare looks it up during the kill | None here: it moves about 0.5 ms to the kill step. With LDAP it saves the lookup |
| The program check's answer waited for its child's exit | 9 ms for the first step on 8 cores | The answer is read from the pipe | 6 to 7 ms |

**A wrong guess: the init limits one pilot's rate.** With the init at 355 µs the rate was still 13,200 to 13,600 tasks a second, with 9 cores idle. The pilot's
CPU time for each task times the rate was 1.0 in every run of both releases. Its work had grown from 136 to 159 calls a task, with the node's health and
the inherited environment. It also sorted the recent durations twice for each task. It now sorts them when they are read, skips the health
checks until a first failure, and marks a session once for each message. These were timed together: 13,985 and 13,820 against 13,572 for 0.3.1.

The default grace needs its own workload. A task that ignores SIGTERM holds its node for the pilot's notice of 2 s, and where waiting saves work the
plan waits. So its figure needs `--plain` and tasks that are too long to wait for.

## Tried and removed

These were switches in a working tree, timed before the leader's deferral.

| Option | Result |
| --- | --- |
| The spare and the deferred work 0.1 s after the command's start, instead of 0.25 s after the Grant | Regrowth 0.48 to 0.53 s instead of 0.60 s, but the start latency rose from 0.18 to 0.22 or 0.24 s, with maxima of 0.48 and 0.81 s |
| A second spare as soon as a run's containment has ended | Alone, nothing: 0.187 s and 0.65 s. With the row above, 0.237 s and 0.44 s |
| `fork` through ctypes, without the interpreter's handlers | 40 of an init's 800 page faults. Too little for an unsupported use of CPython |

The storm sends each request as soon as the slots are busy again, so the cores are saturated for most of a cycle, and whatever makes the regrowth end sooner leaves its
work to the next request. Only less work helps both figures.

## The final runs

`14d3fa9` alternated with 0.3.1 and the baseline on the 32 cores. Every storm passed the gate, with every request granted. The vCPUs waited 625 and 163 s for the host in
the first pair of runs, and at most 34 s in the others. The three later commits of the release change neither the init nor the handoff of light victims, and were not timed.

| | Baseline, 5 requests a run | 0.3.1, 100 a run | Now, 100 a run |
| --- | --- | --- | --- |
| Start latency, p50 | 1.18, 1.11, 1.00 s | 0.188, 0.155, 0.146 s | 0.194, 0.167, 0.165 s |
| Start latency, max | 1.19, 1.18, 1.03 s | 6.139, 0.217, 0.170 s | 0.431, 0.262, 0.268 s |
| Start latency, p50 and p99 of 300 | | 0.156, 2.187 s | 0.173, 0.330 s |
| Its four steps, medians of the last run | | 5, 75, 19, 46 ms | 6, 88, 20, 50 ms |
| Regrowth, p50 | 0.79, 0.71, 0.66 s | 0.460, 0.400, 0.389 s | 0.756, 0.631, 0.611 s |
| Regrowth, p99 and max of 300 | | 1.597, 3.900 s | 0.869, 1.027 s |
| One pilot's tasks a second | | 7,206, 14,142, 14,680 | 13,589, 14,551, 14,854 |
| The init's CPU time for each task | | 1,090, 290, 286 µs | 390, 368, 360 µs |
| Grace 0 and the default in turn, p50 of 10 each | | | 0.169 and 0.178, 0.172 and 0.185, 0.162 and 0.175 s |
| C floor with the static probe, p50 of 4 | | | 0.039, 0.038, 0.035 s |
| Tuned Slurm, p50 of 3, and its ratio to ours | | | 0.95, 1.38, 1.46 s: 4.9, 8.3, 8.9 |

**The p99 of 0.12 s and the ratio of 15 to Slurm are missed.** The task rate is level with 0.3.1, and regrowth is within its target. On a quiet host the start latency is still 0.01 to 0.02 s
above that of 0.3.1, its maximum 0.05 to 0.10 s, and the regrowth 0.22 s. The p99 of 0.3.1 is that of its overloaded run, and is no gain of ours. The storm with the Perl probe was not repeated.

## What remains

A grant costs about 15 ms that no request waits for: the keeper's fork 5.5, the init's set-up 6.5 and its exit 3.4. The set-up was 2.5 ms in 0.3.1. Its mounts and three
directories are the price of private temporary files, and that is most of the remaining difference in regrowth. These were considered and not built:

- **One init for many grants** would remove the fork, the exit and the page faults, about half of a node's CPU time in a cycle, and the spare's memory. The init would have to stay root,
  and the proof would rest on its word. That is a new safety core.
- **A rehearsal in the spare** takes the start's page faults early, for about 1 ms a node. It costs 1 MB in each init, and [it made the tail worse](handoff-latency.md#removed-d120dcd) before.
- **Reusing the emptied directories** would save 1.5 ms a cycle, but an owner could leave attributes on them.
- **Telling a blocked start from one that waits for a core.** On 8 saturated cores, starts take more than 10 ms, and the profile suggests that they then cause needless takeovers.
- **Reading the command into the page cache during the kill.** The agent knows only the program, and not its libraries or modules.

The host file is still written to the local disk between the kill and the start, without a sync. The command must find it.

## A test that failed under load

`test_handoffs_leak_no_process_or_descriptor` counted descriptors once the agent had one child, 2.2 s after the last handoff. The last keeper is killed after 2.0 s. Sampling in a
loop showed the agent with one child and 25 to 30 descriptors during the next milliseconds, while it reaps the keeper and starts the deletion. Nothing leaks: a late timer put the test's
one sample into that interval. It now waits for the counts that the agent had before any handoff.
