# Handoff latency

The [baseline](baseline.md) spent 0.9 s of 1.1 s between the plan and the last proof. The floor of that step
is 0.05 s. Machine and method are those of the baseline.

## Kept: no kill(-1) at a close

`perf record -a -g` showed 85% of the samples in the kernel (29% idle), 12.6% in `_raw_write_unlock_irq`, 7% in
`queued_read_lock_slowpath` and 3% in `kill_something_info`. `kill(-1)` signals only the caller's PID namespace,
but scans every process of the machine under the task list's lock, which each fork and exit needs. The init
now signals the pids in its private `/proc`, and falls back to `kill(-1)` if a second listing shows a new one.
The proof is unchanged. With one agent on each machine the gain would be much smaller.

| Alternating runs of 10 requests | `bf90cf1` | `9a05543` |
| --- | --- | --- |
| Start latency, p50 | 1.33, 1.10, 1.24 s | 0.62, 0.63, 0.58 s |
| Start latency, max | 8.87, 1.20, 1.33 s | 0.69, 0.74, 0.68 s |
| Regrowth, p50 | 1.32, 1.20, 1.29 s | 0.94, 0.94, 0.90 s |
| Mean waste against random nodes | 0.47, 0.49, 0.54 | 0.59, 0.60, 0.62 |

`9a05543` also has the bug fixes made since the baseline. The waste ratio rose because tasks are younger when
requests follow faster; the wasted slot-seconds were 6,698 to 9,101 before and 6,733 to 6,815 after.

## Removed: batched outcomes and a later keeper exit (`6c2c4e2`)

The init sent the outcomes of a close together, and the keeper was killed 0.5 s after the proof. They were
measured only together. Start latency, p50 of 8 requests: 0.62 and 0.67 s without, 0.61 and 0.58 s with; the
maxima were 0.68 to 0.73 s on both sides. The first pair of runs exceeded its 60 s limit while the host was
overloaded. The gain is no larger than the spread between runs, so the commit was reverted.

## The second profile

At `f3a2072` the storm took 0.58 s. `perf record -k boottime` was cut into each request's own steps, on a
proportional storm (96 of 320 nodes on 10 cores), which had the same latency. CPU milliseconds of one request:

| Process | Kill and proof | Start | Cause |
| --- | --- | --- | --- |
| Probes (`bash`, `flock`) | 741 | 1,147 | Two to four `flock` processes a start |
| Agents | 710 | 273 | Forks for spares, and then a copy-on-write fault on each page that they touch |
| Inits | 744 | 341 | 2.9 ms for each exit of a 16 MB address space; 0.8 ms a node for spool files |
| Keepers | 402 | 137 | The same exit, and forks |
| Pilots, the client, gRPC and etcd | 961 | 203 | A commit for nearly every outcome |
| Idle | 463 | 218 | |

The scheduler had under 4%. So the storm is bound by CPU, 60 ms a node, and no single cause had a third of it.

## What each change gained alone

Median start latency of each alternating run, on the baseline's machine. "Without" reverts only that change.

| Change | Without | With | Cost |
| --- | --- | --- | --- |
| Keeper reuse and the earlier spare (`14907ff`) | 0.545, 0.473, 0.486 s | 0.278, 0.276, 0.298 s | A keeper outlives its grant by up to 2 s |
| The probe in Perl (`e38b9a0`) | 0.451, 0.338, 0.302 s | 0.278, 0.276, 0.298 s | The demo needs `perl` |
| One session for the local cluster's nodes (`d925177`) | 0.381, 0.335, 0.321 s | 0.324, 0.319, 0.295 s | None on real nodes, where it is off |
| No report before the proof or the start (`2a47d27`) | 0.381, 0.335, 0.321 s | 0.350, 0.313, 0.304 s | A slow node's first answer is 0.25 s later |

The first two rows compare 5 requests with 100, and their first "without" run had an overloaded host. The other
two have 12 requests a run, before either change.

- **The probe is part of the measurement, not of the product.** Its gain must not be credited to nodelease. The
  floor runs the same probe. Perl has `flock` and a system call for the clock built in, so the locks are the same,
  a start costs 5.3 ms instead of 10.2 ms, and the resolution is 1 µs. FIFOs instead of locks would have kept bash,
  but each needs a `mkfifo` process.
- **Keeper reuse.** A grant cost two forks and two exits. The former keeper now forks the next spare, so the agent
  does not fork, and the keeper's exit is gone. The spare follows a grant after 0.25 s instead of 0.5 to 2 s, before
  the former timer fires. One keeper for both inits was rejected on paper: a timer that fires late would kill the
  next owner. An unprivileged keeper cannot leave its PID namespace's setting, so it is replaced as before.
  The first version failed at every start: after each fork libuv closes two descriptors by number, which the keeper
  had closed and reused. The old code had survived by the order of its numbers.
- **One session.** Autogroup scheduling gave each keeper's session the CPU share of an etcd member. Commits above
  40 ms: at least 13 in three runs without the change, and 1 with it. On a busy machine it was slower (0.42 s
  against 0.36 s), probably because other work then outweighs all nodes together.
- **The delayed report** was timed as a prototype in the service, and then moved into the fence. Its gain and that
  of the session are no larger than the spread between runs, but each was faster in all three rounds.
- The spool's cells (`fcec619`), one write for a close's outcomes (`2a028db`), paced commits (`cc5552a`) and process
  groups for commands (`51ba6d6`) were made for task throughput, and were not timed alone in the storm.

All together, alternating with the baseline, which has the bash probe:

| | `bf90cf1`, 3 requests a run | `02b4926`, 100 requests a run |
| --- | --- | --- |
| Start latency, p50 | 1.38, 0.90, 1.01 s | 0.278, 0.276, 0.298 s |
| Start latency, max | 2.18, 1.04, 1.02 s | 0.327, 0.335, 0.367 s |
| Regrowth, p50 | 3.49, 1.03, 1.16 s | 0.450, 0.434, 0.439 s |

## Removed: a proof before the init's exit (`7fd7463`)

The init reported that `wait` had no child left, and its keeper killed it after the handoff. That took the largest
remaining cost off the path: 0.311, 0.312 and 0.292 s against 0.381, 0.335 and 0.321 s. But one node would gain
3 ms, and the proof would be the word of a process that runs under the owner's account, not the kernel's.

## Spare nodes

With 5% of the agents stopped, 15 of 300 victims are silent, and more than half of the time one of their 15
substitutes is too. Each round costs 0.75 s, which probably explains the earlier 2.11 s.

| Option | With silent nodes | Cost without a fault |
| --- | --- | --- |
| Kept: one spare substitute for three failed nodes (`826d8d1`) | p50 1.06 s, max 1.11 s of 20 | None |
| Removed: 8% more nodes in every request (`fa0d2ff`) | p50 0.29 s, max 0.31 s of 4 | 2,268 killed tasks instead of 2,100, and p50 0.32 s of 6 requests instead of 0.28 s |

Spare nodes remove the timeout, but every request pays at least 8% more waste for a fault that is rare, and whose
target is met without them.

## The floor

`floor.py` with `sleep` gave 0.07 s, and the prototype that set the target gave 0.23 s. The prototype ran on a
shared machine at a load of 258, with 1,000 agents, heartbeats and an fsync in each step. Its revocation took
174 ms even without a namespace, so the difference is probably the load and the set-up, not the containment. The floor
itself moves with the host: the same `sleep` floor took 0.057 and 0.081 s on the same 10 cores within an hour, and
0.151 s once on the 32 cores. It therefore runs just before each storm, and with the storm's probes, because
`sleep` is not what the storm kills.

## The runs of release 0.2.0

Alternating on the baseline's machine. All six passed the gate, with every request granted.

| | `bf90cf1`, 3 requests a run | `b0fc1ac`, 100 requests a run |
| --- | --- | --- |
| Start latency, p50 | 2.05, 1.19, 1.09 s | 0.305, 0.274, 0.273 s |
| Start latency, max | 5.75, 1.23, 1.12 s | 1.023, 0.304, 0.306 s |
| Regrowth, p50 | 2.16, 1.28, 1.10 s | 0.461, 0.397, 0.398 s |
| Floor, p50 of 4 | | 0.156, 0.124, 0.126 s |
| Time that the vCPUs waited for the host | 46, 2, 1 s | 36, 3, 2 s |

The pooled p50 and p99 are 0.280 and 0.345 s, against 0.283 and 0.348 s at `02b4926`. The ratio to the floor fell
from 2.9 to 2.6 because the floor was slower (0.130 s against 0.120 s), not because the storm was faster.

- With tasks of 3.4 s, 30 requests had a p50 of 0.341 s and a maximum of 0.494 s; regrowth took 0.548 and 0.854 s.
  The kill step grew by 51 ms and the starts by 18 ms. The achieved task rate was not measured.
- Under floods, at `c88a672`, 300 requests had a p50 of 0.324 s and a p99 of 0.429 s. The gate passed.
- With frozen pilots, at `c88a672`, a run of 300 requests was ended by its timeout of 450 s, without output. The
  vCPUs waited 419 s for the host, and 16 cores were busy on average, so it was probably slow and not hung. A second
  run, at `b0fc1ac` on another 32-core machine, exceeded 520 s too. There, 40 requests took 96 s with the cluster's start
  and passed the gate (p50 0.39 s, max 0.48 s). That rate explains both timeouts; see
  [failover-latency.md](failover-latency.md).

## What remained in 0.2.0

The p99 is 2.6 to 2.9 times the floor, not 2, and the median is 9 times faster than Slurm's, not 10. The later exit,
the delayed report and the shared session each gained too little to close these gaps.

Shares of the busy samples of a request at 1,000 nodes, at `3979852`:

| Part | Share |
| --- | --- |
| Exit and start of the probes, which the floor has too | 32% |
| Exit of the inits | 14% |
| Other work of the inits, a third of it page faults after the fork | 18% |
| Agents and keepers | 15% |
| Pilots, the client, gRPC and etcd | 15% |
| Scheduler | 2% |

The cores are idle for 20% of the kill step and 43% of the start. Two commits are serial, and processes that stay
in state D wait in `unlink_file_vma_batch_process`, `mmap_region` and `dup_mmap`: every exit, exec and fork on the
machine takes the locks of the mappings of shared files such as libc. Such a queue is the likely cause of the
outliers on an overloaded host (0.5 to 0.9 s in 3 of 144 requests, and 3.9 and 6.0 s for 900 nodes), and separate
machines do not have it. One node alone is handed over in 0.03 to 0.04 s.

Considered and not built:

- The store round trip before the intent keeps an intent out of an outage ([probe-and-gate.md](probe-and-gate.md)).
  The whole step, with the client's two requests and the plan, takes 6 to 10 ms.
- The notice signal keeps `kill(-1)`, which alone reaches a process that is being forked, and exactly once. A storm
  with grace 0 does not send it.
- A keeper that is executed instead of forked would have less memory to unmap, but would share none of it:
  about 6 MB more for each of 2,000 keepers in a local cluster.
- The CLI's 0.17 s of imports are spread out: Typer 35 ms, `http.client` 28 ms, the SDK 33 ms, the rest the
  standard library. Disabling garbage collection during the imports gained nothing.

## Third round: what need not be on the critical path

A profile of 0.2.0 (96 of 320 nodes on 10 cores of a busy machine) gave these CPU milliseconds a node for the kill
step: probes 6.0, inits 7.0 (3.7 in their exit), pilots with gRPC and etcd 7.6, agents 2.5. The pilots were a surprise.
A requeued task outranks the launchable ones, which makes a commit due at once, so each node's outcomes cost a commit.

The variants were switches in one commit. Each row is one run on the baseline's machine, whose host was sometimes
overloaded, so differences below 0.02 s mean little. The first table adds changes to `51f4f6a`, with 16 requests a run.

| Variant | Kill step, p50 | Start latency, p50 | Regrowth, p50 |
| --- | --- | --- | --- |
| None | 194 ms | 0.300 s | 0.45 s |
| Paced commits of requeued tasks | 178 ms | 0.300 s | 0.46 s |
| And the agent postpones its messages to pilots | 149 ms | 0.259 s | 0.36 s |
| And one wait for all exits of a close | 142 ms | 0.253 s | 0.39 s |
| And a dummy grant in the spare | 162 ms | 0.268 s | 0.52 s |
| The row above, without the agent's log lines | 150 ms | 0.241 s | 0.51 s |
| The same row, without waiting for the init's exit | 102 ms | 0.204 s | 0.51 s |

The second table changes one thing in the kept design, with 20 requests a run.

| Variant | Kill step, p50 | Start latency, p50 | Max | Regrowth, p50 |
| --- | --- | --- | --- | --- |
| Kept design, two runs | 110, 108 ms | 0.208, 0.205 s | 0.256, 0.258 s | 0.35, 0.31 s |
| Without the proof by strict mode | 147 ms | 0.245 s | 0.277 s | 0.40 s |
| Without the postponed messages and log lines | 131 ms | 0.234 s | 0.304 s | 0.32 s |
| The spare after 0.15 s instead of 0.25 s | 106 ms | 0.200 s | 0.225 s | 0.31 s |
| With paced commits* | 121 ms | 0.236 s | 0.314 s | 0.38 s |
| With one wait* | 115 ms | 0.216 s | 0.483 s | 0.41 s |
| With a dummy grant* | 200 ms | 0.302 s | 0.538 s | 0.63 s |
| Without creating the rank's log* | 126 ms | 0.225 s | 0.456 s | 0.47 s |

\* The vCPUs waited 44 or 107 s for the host in each pair of these runs, against 3 to 7 s.

### Kept: a proof by seccomp's strict mode (`da440c4`), 0.04 s

The exit of an init unmaps 5,000 pages in 260 mappings, which costs as much as the exits of its seven tasks. `7fd7463`
had skipped it on the init's word. The question was how the kernel could vouch instead.

| Option | Verdict |
| --- | --- |
| A process outside the namespace that shares the init's address space, so that the exit frees nothing | It keeps the old proof. But Python would run on a foreign stack after `clone(CLONE_VM)`, root would share memory with the owner's account, and a parent in `vfork` counts toward the load average. Not built |
| Tasks in a nested namespace with a small pid 1 | A second fork and an exec for each grant, and orphans would no longer be the init's children. Not built |
| A smaller init from a new interpreter | Half of the gain by estimate, and its heap is shared with nothing. Not built |
| The agent stops the init and reads its children | SIGCONT undoes it, and the agent must poll for the stop. Not built |
| **The init enters strict mode, and the agent reads that and the children from `/proc`** | Irreversible, one system call, and no further wake-up |

If Python makes a forbidden call, the kernel kills it, and its exit is the old proof. Each other failure ends there
too. The check adds about 0.1 ms to the agent. Its cost is that a process with the former owner's uid, which can only
read and write its own pipes and socket and the agent's log, exists for up to 0.5 s more. A hook could look for one, so an agent
with hooks waits for the exit. One node alone gains only those 3.5 ms.

**The floor is unchanged, and still waits for the exit of its own Python init.** With the same technique it would
probably be about 0.03 s lower, and the ratio correspondingly higher.

### Kept: postponed messages to pilots (`da440c4`), 0.03 s

To a pilot it is a network delay of at most 0.5 s, and the outcomes are in the spool meanwhile. It also removes the
confirmations from the agent's path, and the pilots' commits from the store while the scheduler commits the grant.

### Kept: cheaper grants (`44be39c`)

The scheduler's step before the second commit took 11 ms, while all nodes were idle. Folding 300 names with `NodeSet`
took 5.1 ms, and takes 2.0 ms when it gets one pattern. `pathlib` formatted 300 log paths. "Commit and first start" fell from
28 to 32 ms to 20 to 22 ms. This gain does not depend on the nodes sharing a machine.

### When the postponed work runs

- The first version waited 0.25 s from the kill. In a slower storm it then began during the starts, and made that
  storm slower still. It now waits for the next grant (`7b7416b`).
- 0.15 s after the grant was best on a quiet machine, but had the same fault under load: with tasks of 3.4 s the
  slowest starts took 0.28 to 0.48 s instead of 0.10 s, and on a busy machine the slowest requests had 4 to 6 ms a node
  in the keepers. It is 0.25 s again.
- In the slowest of 70 profiled requests, keepers had 2.7 ms a node instead of 0.4: they were still forking the spares
  of the regrowth. A pilot's grant now gets its spare at once (`81ee642`), which moves that cost into the regrowth.
  These last two changes were timed only together, in the final runs.

### Removed (`d120dcd`)

- **A dummy grant in the spare** takes 260 copy-on-write faults early: the init's start falls from 2.9 to 1.6 ms.
  With the single wait, 70 requests had a p50 of 0.187 s against 0.209 s. But the 90th percentile rose from 0.230 to
  0.262 s and the regrowth from 0.32 to 0.46 s, because the spares were late, and each spare would hold 1 MB more.
- **One wait for all exits** saves about 0.6 ms a node, but a process in state D would hold back the others' outcomes.
- **Paced commits of requeued tasks** add nothing once the outcomes are postponed: 0.272 s with and without, with
  tasks of 3.4 s. They would let other tasks pass a requeued one for 0.1 s.

### The final runs

Series 1 alternated three versions on one VM. Every run passed the gate, with every request granted.

| | Baseline, 3 requests a run | `51f4f6a`, 30 a run | `98782a5`, 100 a run |
| --- | --- | --- | --- |
| Start latency, p50 | 1.41, 0.98, 1.03 s | 0.416, 0.294, 0.279 s | 0.238, 0.252, 0.216 s |
| Start latency, max | 1.90, 1.04, 1.08 s | 2.668, 0.428, 0.332 s | 0.830, 0.526, 0.297 s |
| Regrowth, p50 | 1.52, 1.18, 1.09 s | 0.549, 0.445, 0.400 s | 0.475, 0.465, 0.395 s |
| One pilot's tasks a second | | 5,357, 15,611, 15,864 | 15,298, 14,759, 15,558 |
| Floor, p50 of 5 | | | 0.508, 0.117, 0.122 s |
| Slurm, p50 of 3 | | | 2.57 s, not run, 2.37 s |
| Time that the vCPUs waited for the host | With the next column | 375, 39, 2 s | 247, 188, 17 s |

Its p99 of 0.600 s misses the target of 0.5 s. Because of the host's overload, `98782a5` ran again alone on another VM, and
both series are reported. Series 2 had medians of 0.223, 0.199 and 0.211 s, maxima of 0.419, 0.262 and 0.443 s, floors of 0.174, 0.141
and 0.129 s, and waits of 83, 10 and 24 s. No run of this version had a quiet host, as 0.2.0 had with waits of 2 to 3 s.

The gains cost nothing visible in regrowth or throughput. The idle agent, with all its library pages, has 39.1 MB when free,
45.4 MB under a pilot and 46.5 MB after work, against 38.7, 44.8 and 43.7 MB for 0.2.0. That is one run each, and includes
the other changes since 0.2.0.

**The p99 is still above twice the floor.** In a profile of 70 requests, before the last change of the spare's timing, the
median one took these milliseconds of a core for each node:

| Part | ms | In the floor too |
| --- | --- | --- |
| Exits and starts of the probes | 7.1 | Yes |
| The init: statuses, outcomes, the spool, the account, page faults | 4.9 | Its exit instead, about 3.5 |
| Idle: three serial commits, two scheduler steps, the last nodes of each step | 5.5 | Partly |
| The agent with TLS, and its keepers | 2.5 | Little |
| etcd, the scheduler, pilots and the client | 1.5 | No |

The init also creates a rank's log before it starts the command, so a slow shared file system delays the start. It needs
root for that, and regaining root after the start would clear its parent-death signal while the command runs.

## The runs of 0.3.1

0.3.1 changes no step of the handoff on purpose. Two series of `412069d` ran, each on a VM of its own, with 100 requests a run.
Every run passed the gate, with every request granted.

| | Series 1: baseline, 3 requests a run | Series 1: 0.3.1 | Series 2: 0.3.0 | Series 2: 0.3.1 |
| --- | --- | --- | --- | --- |
| Start latency, p50 | 1.34, 1.32, 1.14 s | 0.234, 0.200, 0.210 s | 0.213, 0.221, 0.211 s | 0.220, 0.202, 0.195 s |
| Start latency, max | 1.40, 1.37, 1.16 s | 6.917, 0.261, 0.295 s | 0.285, 0.285, 0.266 s | 0.320, 0.258, 0.258 s |
| Start latency, p99 of 300 | | 1.627 s | 0.267 s | 0.275 s |
| Floor, p50 of 5 | | 0.129, 0.119, 0.126 s | 0.158, 0.132, 0.120 s | 0.129, 0.124, 0.129 s |
| Slurm, p50 of 3 | | 2.46, 1.83, 1.74 s | | |
| Time that the vCPUs waited for the host | 13, 3, 2 s | 73, 3, 4 s | 28, 15, 4 s | 30, 2, 3 s |

The two releases do not differ by more than the host's noise. Series 2 was run to see whether the outliers of series 1 were
a regression. They did not recur. The slowest spent 6.7 s before its plan; its logs were not kept, so the host's overload is an inference.

Slurm had been timed only on a busy host, at 2.4 to 2.6 s. On a quiet one it takes 1.8 s, so the ratio is 8 to 9, and the earlier 10.7 was
too favourable. Ten times would be 0.18 s, which is 1.45 times the floor; the median is at 1.6 to 1.7.
