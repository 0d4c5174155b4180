# Earlier measurements

These runs were made between releases 0.1.0 and 0.4.0, and were once the manual's figures. "Now" is the commit that each section names.
[docs/performance.md](../docs/performance.md) has the figures of the present release.

## The storms

The light storm takes 300 of 1,000 busy nodes from tasks that sleep, with 7 slots a node, 25 pilots, TLS and three replicas. Every node is a
real process on one otherwise idle VM with 32 vCPUs (AMD EPYC), Linux 6.18, ext4 and CPython 3.11.
[benchmarks/README.md](../benchmarks/README.md) defines the figures. Every run in the tables passed the gate, and every feasible
request was granted.

The cells are the medians of three runs of `18b97f3`, alternating with release 0.3.1. A run had 4 requests of each kind, so there is no p99.
No task ignored SIGTERM; one that does holds its node for the notice period. The VM's host was overloaded in the first run.

| Figure | Now | Max | 0.3.1 | Target |
| --- | --- | --- | --- | --- |
| Start latency, default grace | 0.469, 0.346, 0.356 s | 0.499 s | 0.928, 0.856, 0.873 s | That of grace 0: **missed** |
| Start latency, grace 0 | 0.407, 0.255, 0.254 s | 0.490 s | 0.223, 0.226, 0.222 s | p99 <= 0.12 s: **missed** |
| Regrowth, grace 0 | 0.97, 0.81, 0.87 s | | 0.50, 0.39, 0.39 s | p99 <= 1 s: not shown |

The heavy storm takes one node whose tasks burn their cores and hold 6 GiB, with the default grace and 5 requests a run. Several variants shared the
machine. The time grows with the victims' memory. [The journal](heavy-victims.md) has the method and its limits.

| Victims | Now | Max | 0.3.1 | Target |
| --- | --- | --- | --- | --- |
| One large task | 0.550, 0.637, 0.561 s | 0.728 s | 0.565, 0.533 s | Half of 0.3.1: **missed** |
| Five small tasks | 0.323, 0.277, 0.255 s | 0.386 s | 0.232, 0.234, 0.223 s | Half of 0.3.1: **missed** |
| One large task in huge pages | 0.045, 0.049, 0.050 s | 0.056 s | | |
| Five small tasks in huge pages | 0.079, 0.063, 0.036 s | 0.099 s | | |
| One large task, 20 ms for each file operation | 0.619, 0.691, 0.613 s | 0.785 s | 0.798, 0.816 s | 1.1x the local disk: 1.08x to 1.13x |
| One large task, a hung file system, one run of 3 requests | 0.518 s | 0.566 s | | 1.1x the local disk's 0.521 s: met |

A task's `malloc` uses huge pages if its submitter exports `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, or if the node's
`/sys/kernel/mm/transparent_hugepage/enabled` is `always`. A program that touches its allocations sparsely then needs much more memory.

These figures of the light storm with grace 0 were last measured with release 0.3.1 or earlier:

| Figure | Requests | p50 | p99 | Max |
| --- | --- | --- | --- | --- |
| Stock Slurm, which kills whole multi-node pilots | 9 | 1.88 s | | 2.48 s |
| Start latency with tasks of 3.4 s, nominally 2,000/s | 30 | 0.293 s | | 0.428 s |
| Refusal | 301 | 13 ms | 20 ms | 20 ms |
| All pilots frozen, on a host that was overloaded at times | 300 | 0.234 s | 0.729 s | 1.53 s |
| Heartbeats, queries and submissions flooded | 300 | 0.324 s | 0.429 s | 0.451 s |
| Three concurrent requests for 100 nodes | 60 | 0.257 s | | 0.285 s |

`make benchmark` runs the storms, the shift and the floor with their default options, and prints the figures. Its parts:

```sh
.venv/bin/python benchmarks/floor.py
.venv/bin/python benchmarks/storm.py --count 100 --warm-up 0.05
.venv/bin/python benchmarks/storm.py --count 30 --grace default
.venv/bin/python benchmarks/heavy_storm.py --nodes 1 --request-nodes 1 --pilots 1 --large-fraction 1 --operation-ms 0
.venv/bin/python benchmarks/heavy_storm.py --hung             # Needs root; also --huge-pages
.venv/bin/python benchmarks/shift.py
.venv/bin/python benchmarks/storm.py --count 30 --task-duration 3.4
.venv/bin/python benchmarks/tail.py --count 20
.venv/bin/python benchmarks/tail.py --scenario floods --count 300    # Or frozen-pilots; about 8 minutes
.venv/bin/python benchmarks/urgent_interfaces.py --slots 7    # For 62 slots add --nodes 340 --pilots 9
.venv/bin/python benchmarks/slurm_preemption.py               # Needs root
```

## Where the time goes

The medians of the light storm's three runs, in milliseconds:

| Step | Grace 0 | Default grace |
| --- | --- | --- |
| Request and plan | 11, 8, 8 | 10, 9, 9 |
| Intent, revoke, kill and proof | 236, 128, 124 | 316, 215, 226 |
| Commit and first start | 33, 29, 34 | 36, 28, 29 |
| Remaining starts | 95, 89, 92 | 99, 90, 89 |

The 300 nodes share 32 cores and one kernel, so the storm is bound by CPU time. The journal has the profiles of
[the handoff](handoff-latency.md) and of [the init](task-spawn-threads.md).

## With a machine failing

The fault begins just before each request, at peak task load: tasks of 3.4 s. A killed process resets its connections. A silent
one is stopped, like a machine that loses power. Real processes; every run passed the gate and granted every request.
No row has a p99. Steps are medians, in seconds.

| Fault | Start latency: p50, max | Request and plan | Kill and proof | Commit and first start | Remaining starts | Target |
| --- | --- | --- | --- | --- | --- | --- |
| **The storm, 12 requests each** | | | | | | |
| 5% of the agents are silent | 0.72, 0.77 s | 0.005 | **0.57** | 0.04 | 0.12 | 2 s |
| The scheduler leader is killed | 1.04, 1.36 s | 0.29 | 0.34 | 0.04 | 0.11 | 5 s |
| The scheduler leader is silent | 1.48, 2.06 s | **1.12** | 0.23 | 0.03 | 0.10 | 5 s |
| **60 of 200 nodes, 30 requests each** | | | | | | |
| None | 0.30, 0.61 s | 0.011 | 0.15 | 0.03 | 0.10 | |
| 5% of the agents are silent | 0.72, 0.87 s | 0.008 | **0.55** | 0.03 | 0.11 | 2 s |
| 5% of the agents are killed | 0.39, 0.97 s | 0.026 | 0.18 | 0.02 | 0.08 | 2 s |
| The scheduler leader is killed | 1.06, 1.92 s | 0.25 | 0.33 | 0.03 | 0.19 | 5 s |
| The scheduler leader is silent | 1.80, 2.29 s | **1.09** | 0.27 | 0.03 | 0.14 | 5 s |
| The store's leader is killed | 1.18, 1.83 s | **0.69** | 0.21 | 0.03 | 0.14 | 5 s |
| The store's leader is silent | 1.23, 2.22 s | **0.81** | 0.15 | 0.02 | 0.08 | 5 s |
| The largest pilot is killed | 0.12, 0.16 s | 0.004 | 0.06 | 0.01 | 0.04 | |
| Its service host is killed | 0.15, 0.22 s | 0.007 | 0.07 | 0.02 | 0.05 | |

The first three rows pool three runs of `4beb0ff` on the VM with 32 vCPUs. Each of the others is one run of `3439d72`, with 5 pilots, on
a VM of its own with 8 vCPUs; those VMs' speeds vary by a factor of 2 or more. The bold steps wait for a timeout: 0.5 s for a silent
agent, `leader_timeout_s`, and etcd's election of 0.5 to 1 s. [The journal](failover-latency.md) has the alternatives.

```sh
.venv/bin/python benchmarks/tail.py --task-duration 3.4 --steps --count 12 --scenario silent-scheduler    # --help lists the others
```

## Urgent requests by size and interface

Median start latency in seconds through the SDK / HTTP / the CLI, of 2 or 3 requests each. The SDK's client is
connected; `curl` and the CLI count from the start of their process. The CLI adds 0.11 s for Python and its
libraries alone, so a trigger that needs the lowest latency uses the SDK or HTTP.

| Nodes | 2 slots | 7 slots* | 62 slots, of 340 nodes |
| --- | --- | --- | --- |
| 1 | 0.03 / 0.06 / 0.20 | 0.04 / 0.08 / 0.33 | 0.04 / 0.06 / 0.20 |
| 30 | 0.05 / 0.07 / 0.21 | 0.07 / 0.10 / 0.29 | 0.10 / 0.14 / 0.27 |
| 300 | 0.22 / 0.29 / 0.38 | 0.35 / 0.37 / 0.64 | 0.83 / 0.91 / 1.04 |
| 900 | 0.62 / 0.62 / 0.78 | 1.05 / 1.19 / 1.24 | Above the limit of 32,768 pids |

\* The VM's host was overloaded, and the slowest requests for 900 nodes took 1.4 / 3.9 / 6.0 s.

## The first MPI collective

The time from the request until the slowest rank has the result of its first `MPI_Allreduce`, in seconds: the median
and the range of three alternating samples. Each node is a virtual machine with 2 cores (AMD EPYC), 2 ranks and 2 sleeping
tasks, and three further machines run the replicas. The libraries are PyPI's, over TCP. The network is a tunnel with a
round trip of at least 2 ms that uses the nodes' own cores, and the machines' speeds differ by up to a factor of 2.

| Library | Nodes | Request | Step on held nodes | `srun` on idle nodes | `mpirun` on held nodes | One process alone |
| --- | --- | --- | --- | --- | --- | --- |
| MPICH 5.0 | 4 | 0.47 (0.41-0.51) | 0.23 (0.22-0.25) | 0.29 (0.25-0.30) | 0.54 (0.48-0.55) | 0.09 |
| | 50 | 1.93 (1.86-2.04) | 1.61 (1.58-1.61) | 1.68 (1.63-1.75) | 6.25 (6.11-6.67) | 0.10 |
| | 300 | 9.75 (9.12-19.0) | 9.67 (9.05-9.72) | 9.26 (8.80-9.59) | Not run | 0.11 |
| Open MPI 5.0 | 4 | 1.52 (1.50-1.54) | 1.31 (1.28-1.44) | Not run | 1.58 (1.54-1.61) | 1.09 |
| | 50 | 2.29 (2.19-2.32) | 1.98 (1.93-1.99) | Not run | 6.40 (6.23-6.58) | 1.10 |
| | 300 | 3.02 (2.93-3.04) | 2.75 (2.74-2.82) | Not run | Not run | 1.11 |

The target is the library's own start plus 0.3 s, with at most half of `srun`'s overhead. It is **missed**: a request is
0.2 to 0.5 s slower than Slurm 22.05's `srun`, which takes no nodes from anyone. One process alone is only a lower bound of
the library's start, because it opens no connection; MPICH's time grows by 30 ms a node under `srun` too. `mpirun` starts a
Python process for each node as its remote shell, all on 2 cores, so its figures are no measure of `mpirun` over ssh.
The sample of 19 s was the first request on that cluster.

```sh
mpicc -O2 benchmarks/first_collective.c -o build/first_collective
.venv/bin/python benchmarks/launch.py build/first_collective --nodes 4 50 --count 3 --config client.toml --address 10.0.0.1
```

## Scale

`benchmarks/scale.py` on separate virtual machines; [benchmarks/README.md](../benchmarks/README.md) has the method and the sizing advice. All
7 slots of every node run tasks of 120 s, and each request takes 300 nodes without grace. The store, the replicas and
the pilots are real processes, on machines of 8 vCPUs (AMD EPYC; 4 for the replicas of the last row). The network is
tunnelled, with round trips of 2 to 3 ms, and the machines' speeds vary by up to a factor of 2. Each row is one run,
and each passed the gate with every request granted. The runs are of commit `02ac797`, except those of 330 nodes
(`ff7d59c`), of the last two faults (`59a035a`), and those marked † (`c0ccab9` at 10,000 nodes, `d2c7435` at 19,500).

| Nodes | Requests land on | Pilots | Start latency: p50, p99, max | Requests | Regrowth, p99 | Leader: steady CPU, memory |
| --- | --- | --- | --- | --- | --- | --- |
| **Target at 10,000** | | 100 | p99 <= 0.5 s | 300 | <= 1 s | <= 30% of a core, <= 1 GB |
| 1,000 model agents | Model agents | 100 | 0.12, 0.18, 0.24 s | 300 | 0.21 s | 11%, 130 MiB |
| 4,000 model agents | Model agents | 100 | 0.13, 0.19, 0.22 s | 300 | 0.23 s | 15%, 245 MiB |
| 10,000 model agents | Model agents | 100 | 0.19, **0.29**, 0.51 s | 300 | 0.26 s | **22%, 471 MiB** |
| 19,500 model agents† | Model agents | 100 | 0.30, 0.53, 0.58 s | 300 | 0.36 s | 39% (over 3 s), 852 MiB |
| 1,000 real and 3,000 model | Real agents, on 16 machines of 8 vCPUs | 30 | 0.16, 0.23, 0.36 s | 300 | 0.22 s | 12%, 240 MiB |
| 1,000 real and 9,000 model | The same | 100 | 0.20, **0.36**, 1.22 s | 300 | 0.29 s | **23%, 469 MiB** |
| 330 real | One agent on each machine of 1 vCPU | 25 | 0.16, 0.25, 0.28 s | 320 | 0.19 s | 6%, 96 MiB |

The targets at 10,000 nodes are met. The machines allowed a process 20,000 descriptors, so the largest run has
19,500 nodes.

![The leader's CPU time and memory, and the start latency, from 1,000 to 19,500 model agents](images/scale.png)

Requests continued through each fault below, with a deadline of 60 s. The targets are that none misses it, that no
lease expires, and that a request across a failover takes at most 5 s. Each fault was injected once, or two or three times if marked †.

| Fault | Nodes | Slowest request | Nodes whose tasks were killed for no command | Result |
| --- | --- | --- | --- | --- |
| The leader is killed | 10,000 model | 1.5 s | 0 | Met |
| The same | 19,500 model | 3.3 s | 0 | Met |
| The leader is killed, and an eighth of the nodes is cut off for 52 s | 4,000, with real | 2.9 s | 12 of the others, as spare substitutes | Met |
| The same | 10,000, with real | 1.8 s; none was open at the kill | 0 of the others | Met |
| All replicas are killed and restart | 10,000 model | 4.8 s | 0; all are back after 17 s | Met |
| The same† | 19,500 model | 9.1 s | 0; all are back after 51 to 67 s | Met |
| So are the store and the service hosts† | 10,000 model | 9.0 s | 0; every node lease had 11.8 s or more left | Met |
| The same† | 19,500 model | 14.9 s | 0; every node lease had 3.8 s or more left | Met |
| So are all agents: a cold start | 10,000, with real | 7.1 s | All are back after 41 s | Met |
| Pilots of 8,570 and 1,430 nodes are killed | 10,000 model | 0.5 s | 0 | Met |

| Idle real agent, with its keepers and inits | Proportional set size (<= 50 MB) | CPU (<= 0.1% of a core) |
| --- | --- | --- |
| On a machine of its own: free; under a pilot | 34.6; 41.1 MB: met | 0.01%; 0.04%: met |
| On the 32-vCPU machine, with every resident library page counted in full: the same | 43.3 MB: met; 50.9 MB: **missed** | 0.01%; 0.04% |
| The same processes, sharing their libraries with other processes | 29.2; 36.8 MB | |

The first row is of release 0.2.0. The others are one run of `benchmarks/idle_agent.py`, in which the agent had 53.6 MB
after 10,000 tasks and 20 handoffs.
[The journal](agent-memory.md) has the breakdown and the attempts to reduce it.

The next table gives the CPU time of the leader's state machine alone, **on virtual time**, with 100 pilots. A plan is
always due, and a request for 300 nodes comes every 2 s. Heartbeats, sockets and commits come on top. Each row is one run of
10 requests on a heavily loaded machine.

| Nodes | Waiting jobs | Loans | Pilots' nodes above their `nodes` | Share of a core | Longest step that a request can wait for |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 50 | 2,000 | None | 20% | 20 ms |
| 10,000 | 50 | 4,000 | Half | 26% | 24 ms |
| 10,000 | 1,000 | 4,000 | Half | 18% | 53 ms |

A plan also costs 0.1 to 0.4 ms for each pending urgent request.

```sh
.venv/bin/python benchmarks/leader_planning.py --requests 10 --nominal-fraction 0.5    # The second row
```

## Task throughput

From the first submission until the last result is recorded on three replicas. Real processes on one otherwise
idle VM with 32 vCPUs (AMD EPYC), three runs each, alternating with release 0.1.0. A task is `sh -c 'echo ...'`,
and every run checked the tasks' own lines against the results. The throughput runs last only 2 to 6 s.
The first row is of `18b97f3`. The other figures of this section precede it, and its init uses about 1.5 times as much CPU time for each task.

| Figure | Measured | 0.1.0 | Target |
| --- | --- | --- | --- |
| One pilot, 32 nodes of 7 slots, an array | 11,803 to 13,270/s; 0.3.1 beside it: 13,583 to 15,184/s | 8,626 to 10,865/s | 14,000/s: **missed** |
| 8 pilots, 64 nodes of 7 slots, arrays | 15,583 to 17,047/s | 6,948 to 12,080/s | 5,000/s |
| Slot idle time at 1,970 tasks/s on one pilot, p99 of 11,000 | 9.5 to 10.7 ms | 7.7 to 8.7 ms | 20 ms |
| The same, p50; maximum | 3.3 to 3.4 ms; 18.1 ms | 3.9 to 4.8 ms; 21.3 ms | |

The idle time includes the start of `bash`.

| Resource | Limit, measured alone in two runs | Use for each task, one pilot |
| --- | --- | --- |
| Process starts | 24,400 and 15,700/s from 32 loops; 1,230 and 1,060/s from one | 1.1 ms in the task, 0.28 ms in the init, 0.14 ms in the agent |
| The pilot's core | 27,800/s for the messages alone | 62 to 67 µs, so one pilot saturates near 15,000/s |
| Commits | p50 2.9 and 3.5 ms for 16 KiB | 30 to 37 µs in the three store members |

A node's init starts one command at a time. A pilot commits about every 0.1 s, and at once if a client waits or
its launchable tasks run low.

### Against other systems

In turn on the same cores, in tasks a second, with the range of the three runs. Only nodelease stores its tasks
and results. A ratio is nodelease's rate divided by the other's in the same run.

| Workload | nodelease | Other system | Ratio | Target |
| --- | --- | --- | --- | --- |
| 12,000 distinct commands, 32 nodes of 2 slots | 7,567 to 9,140 | Parsl HTEX: 1,937 to 2,090 | 3.8 to 4.4 | 2 |
| | | Dask: 2,911 to 3,474 | 2.5 to 2.8 | 2 |
| | | HyperQueue: 7,193 to 8,403 | 0.97 to 1.12 | 1 |
| The same on 16 nodes of 8 slots | 10,500 to 11,655 | HyperQueue: 5,058 to 5,767 | 2.0 to 2.1 | 1 |
| 8,000 empty functions, 32 workers | 6,624 to 7,494 | Dask: 2,116 to 2,835 | 2.6 to 3.1 | 2 |
| The same on 8 workers, six runs | 3,554 to 4,013 | Dask: 2,129 to 2,482 | 1.5 to 1.8 | 2, **missed** |
| 10 empty functions, 32 workers | 25 to 29 ms | Dask: 20 to 27 ms | | |

`benchmarks/peers.py` states each system's tuning. HyperQueue 0.27 runs inside its Python package, without a
journal; the `hq` program may be faster. With few workers, nodelease is limited by the round trip to the pilot
between two calls. [The journal](task-throughput.md) has the profiles.

```sh
.venv/bin/python benchmarks/throughput.py --tasks 30000
.venv/bin/python benchmarks/throughput.py --tasks 40000 --nodes 64 --pilots 8
.venv/bin/python benchmarks/throughput.py --tasks 12000 --nodes 140 --task-duration 0.45
.venv/bin/python benchmarks/task_roofline.py
.venv/bin/pip install -e '.[dask,parsl]' hyperqueue
.venv/bin/python benchmarks/peers.py --tasks 12000 --layouts 32x2 16x8
.venv/bin/python benchmarks/functions.py --calls 10 8000 --nodes 8   # And --nodes 2
```

## Deep queues

Real processes on a VM with 32 vCPUs (AMD EPYC) that ran only the benchmarks of this section and the next, side by side
on separate cores. Every run passed the gate. Each distinct command has its own path with 8 random bytes, and a submission
has at most 500,000 entries. The failover lasts from a SIGKILL of the largest pilot until it accepts a task with a key;
the target is 10 s with 1 million queued tasks.

| Queued tasks | Submission | Slowest summary meanwhile | Failover | Cancel all | Bytes a task |
| --- | --- | --- | --- | --- | --- |
| 1 million distinct, release 0.1.0, 3 runs | 13.1 to 20.6 s | 2.7 to 4.7 s | 5.4 to 6.2 s | 10.6 to 11.5 s | 1,348 |
| 1 million distinct, 3 runs | 11.2 to 12.8 s | 0.41 to 0.47 s | 0.69 to 0.81 s | 0.03 to 0.05 s | 31 |
| 1 million with keys | 24.5 s | 1.4 s | 2.3 s | 0.05 s | 62 |
| 1 million in one chain of `after` | 36.5 s | 4.7 s | 8.6 s | 2.4 s | 395 |
| 10 million in one array | 0.05 s | 0.01 s | 0.68 s | 0.01 s | 0 |
| 10 million in arrays, 30 pilots | 2.6 s in all | 0.02 s | 0.59 s | 0.21 s | 1 |
| 10 million distinct, 30 pilots | 189 s in all, 8 at once | 1.6 s | 0.67 s | 0.49 s | |
| 10 million distinct, one pilot* | 129 s | 1.7 s | 1.1 s | 0.31 s | 19 |
| 10 million with keys, one pilot*, release 0.2.0 | 274 s | 2.2 s | 19.7 s | 0.24 s | 36 |

\* On a VM with 8 vCPUs.

- The bytes are resident memory after the failover, above an empty pilot's 63 MiB. At 1 million they include up to
  16 MiB of cache. A submission of 500,000 entries needs about 0.3 GiB more while it runs, or 1 GiB for a chain, and
  the allocator keeps 50 to 500 MiB of that for the next one.
- At every depth a page of 1,000 tasks took 13 to 21 ms (p50; max 78 ms), and `status` 4 to 5 ms (max 145 ms).
- An urgent request during a submission was answered in at most 0.06 s, or 0.33 s with 30 pilots. No pilot lost its lease.
- After a failover, tasks start before the keys are indexed. Cancellations, and submissions that have keys or over 1,024
  entries, wait for that: 0.6 s for each million keys alone, and up to 1.7 s in a failover on a shared machine, so
  **more than 10 s at 10 million keys**.

```sh
.venv/bin/python benchmarks/depth.py --tasks 10000000 --pilots 1 --kind distinct    # Or array, keyed, chain
```

## Endurance

One run of 3 million tasks and 3,012 handoffs of 10 nodes, in 266 s: a 12-hour shift's tasks, without its hours. The store,
the schedulers, two pilots and 8 agents are real processes, and 96 agents are models. The larger pilot runs 86% of the tasks,
as arrays, distinct commands and commands with keys in equal parts. The gate passed. Cells are resident MiB / descriptors.

| Tasks | Handoffs | Leader | Larger pilot | Real agent | Store member | Store's file, MiB | Archive, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 million | 233 | 69 / 136 | 134 / 117 | 26 / 18 | 93 / 30 | 17 | 9 |
| 1.2 million | 920 | 73 / 135 | 140 / 117 | 26 / 18 | 214 / 30 | 52 | 37 |
| 2.1 million | 1,991 | 78 / 135 | 145 / 127 | 26 / 18 | 228 / 30 | 52 | 66 |
| 3 million | 3,012 | 79 / 134 | 152 / 127 | 26 / 18 | 229 / 30 | 52 | 95 |

The store levels off at one minute of history, and the leader at `history_record_count` ended requests. The pilot is not
quite flat: it grows by 8 bytes a task, for keys and page addresses, until a purge.

| Then | Measured | Target |
| --- | --- | --- |
| Failover with 2.6 million finished and 1 million queued tasks | 1.9 s, to a process of 139 MiB | <= 10 s: met |
| Stopping the pilots and listing all 3 million results | 44 s | |
| Purging everything | 4.5 s; the archive went from 111 to 0 MiB | |

```sh
.venv/bin/python benchmarks/endurance.py    # About 6 minutes on 14 cores
```

[The journal](queue-depth.md) has the alternatives.

## Task interfaces

From an interface's first call until it has every result, for tasks that do nothing. The times include the start of
its workers. Real processes: 8 nodes of 4 slots, TLS and three replicas, all on one VM with 8 vCPUs (AMD EPYC) for
each interface. Each figure is one run, and the VMs' speeds vary by up to a factor of 2. Every run that has a time
passed the gate.

| Interface | 10 tasks | 10,000 tasks | 1 million tasks | Of that, submission | The client's memory |
| --- | --- | --- | --- | --- | --- |
| CLI, `--array` | 0.99 s | 4.0 s | 308 s | 0.5 s | 0.2 GB |
| CLI, `--file` | 1.06 s | 4.2 s | 350 s | 20 s | 0.7 GB |
| `Client` | 0.09 s | 4.4 s | 421 s | 17 s | 0.6 GB |
| `AsyncClient` | 0.10 s | 3.6 s | 360 s | 13 s | 0.6 GB |
| HTTP | 0.07 s | 3.0 s | 353 s | 14 s | 0.6 GB |
| `Executor` | 1.0 s | 4.2 s | 198 s | 40 s | 2.0 GB |
| Parsl executor | 2.7 s | 9.6 s | 879 s | 825 s | 5.6 GB |
| Parsl provider | 8.0 s | 10.1 s | 384 s | 114 s | 5.6 GB |
| Dask on `Executor` | 1.2 s | 9.8 s | 582 s | | 1.8 GB |
| Dask cluster | 2.4 s | 9.9 s | 802 s* | 21 s | 7.0 GB |
| Snakemake | 5.5 s | 302 s | Not finished; about 8 hours at that rate | | |

\* With Dask's `comm.timeouts.tcp` and `comm.timeouts.connect` at 600 s. With their defaults the client loses its
connection to the busy scheduler, as it does with Dask's own `LocalCluster`.

The CLI's times are three commands: submit, wait and export. Snakemake's row is of release 0.2.0, without
`--scheduler-subsample`.

Parsl and Snakemake beside their own local executors, with 16 slots on 8 cores of an idle VM, three runs each:

| Workload | On nodelease | The peer alone | Cause |
| --- | --- | --- | --- |
| Parsl executor, 60,000 calls | 35 to 39 s; submission 26 to 32 s | 29 to 30 s; submission 28 to 30 s | [Parsl's own work in the client](python-workers.md#the-parsl-executors-slow-submission) |
| Snakemake, 1,500 jobs, `--jobs unlimited` | 38 to 39 a second | 90 to 104 a second | [Each remote job starts Snakemake again](snakemake.md#how-much-is-ours) |

```sh
make .venv/peers/installed
.venv/peers/bin/python benchmarks/interfaces.py --nodes 8 --slots 4 --time-limit 1200
```

## Waste

Every figure is slot-seconds as a ratio to killing as many random nodes at the time of the request.
[benchmarks/README.md](../benchmarks/README.md) defines them, and [scheduling.md](../docs/scheduling.md) describes
the policy and plots the waste against the grace. Each request takes 30% of the nodes, with grace 0 unless stated.

### Real processes

On an otherwise idle VM with 32 vCPUs; every run passed the gate. Durations are scaled down: 30 s for equal tasks, and
a mean of 25 s for log-normal ones (sigma 1, exact estimates). The 100-node clusters ran side by side.

| Tasks | Nodes x slots | Requests | Killed + idle | Best choice | Whole pilots | Dry run / actual | Start latency, max | Target |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Equal | 1,000 x 2 | 1 | 0.53 + 0 | 0.51 | 0.97 | 0.98 | 0.24 s | Within 10% of the best: met |
| Equal | 1,000 x 7 | 1 | 0.75 + 0 | 0.72 | 1.00 | 0.98 | 0.30 s | Met |
| Equal | 150 x 62 | 1 | 0.92 + 0 | 0.91 | 1.67 | 1.00 | 0.15 s | Met |
| Equal, back to back (`storm.py --count 20`) | 1,000 x 7 | 20 | 0.10 + 0 | 0.06 | 0.73 | | | |
| Log-normal | 100 x 7 | 3 runs of 3 | 0.31 to 0.33 in all | 0.31 to 0.32 | 2.0 to 2.6 | 1.00 to 1.02 | 0.25 s | <= 0.4: met |
| Log-normal, grace 25 s | 100 x 7 | 2 | 0.07 + 0.10 | 0.34 | 1.69 | 1.28 | 23.8 s | |
| Log-normal, start after 125 s | 100 x 7 | 1 | 0.01 + 0.24 | 0.35 | 1.21 | 0.48 | 125.03 s | Almost none: **missed** |

The last row has a backlog of at most one task a slot, so the short tasks that fill the last gaps run out. The 2 s
notice accounts for 0.07 of it. With four queued tasks a slot, one request killed nothing and idled 0.12, as its dry
run said (60 nodes, 50 s tasks, on a heavily loaded machine).

```sh
.venv/bin/python benchmarks/waste.py equal --slots 7    # Or 2; for 62 add --nodes 150 --pilots 4 --request-nodes 45
.venv/bin/python benchmarks/waste.py log-normal --nodes 100 --pilots 3 --request-nodes 30 --task-duration 25
```

The other scenarios are `grace`, `start-after`, `start-after-backlog` and `back-to-back`.

### Simulation

The production scheduler, pilots and fences on virtual time, without delays or faults: 100 nodes, five uneven pilots,
tasks of 120 s on average, a backlog of three tasks a slot, 7 slots and 16 requests unless stated. Inexact estimates
have a log-normal error of sigma 0.3.

| Tasks | Killed + idle | Best choice | Whole pilots | Dry run / actual |
| --- | --- | --- | --- | --- |
| Equal, 2 slots | 0.52 + 0 | 0.52 | 1.50 | 1.00 |
| Equal, 7 slots | 0.75 + 0 | 0.75 | 1.52 | 1.00 |
| Equal, 62 slots | 0.92 + 0 | 0.91 | 1.50 | 1.01 |
| Equal, 200 requests back to back | 0.06 + 0 | 0.05 | 1.48 | 0.99 |
| Log-normal | 0.31 + 0 | 0.31 | 1.44 | 1.01 |
| Log-normal, 8% of the nodes | 0.16 + 0 | 0.16 | 2.70 | 1.01 |
| Log-normal, 60% of the nodes | 0.54 + 0 | 0.54 | 1.28 | 1.00 |
| Log-normal, inexact estimates | 0.31 + 0 | 0.31 | 1.35 | 1.01 |
| Log-normal, no estimates | 0.50 + 0 | 0.50 | 1.42 | 1.01 |
| Log-normal, pilots' means differ 10-fold | 0.20 + 0 | 0.20 | 0.45 | 1.00 |
| Start after 10 min: equal | 0 + 0.79 | 0.75 | 1.52 | 0.99 |
| Start after 10 min: log-normal | 0 + 0.06 | 0.31 | 1.40 | 1.05 |
| Start after 10 min: inexact estimates | 0.23 + 0.03 | 0.32 | 1.35 | 0.40 |
| Start after 10 min: no estimates | 0.54 + 0.03 | 0.50 | 1.38 | 1.56 |

Grouping tasks by duration leaves no slot idle. It ends a finite queue of 20 tasks a slot 0.5% later (target: at
most 1% of throughput), and a shorter queue relatively more.

```sh
.venv/bin/python benchmarks/waste_simulation.py --seeds 2    # About 15 core-minutes
.venv/bin/python benchmarks/waste_simulation.py --seeds 2 --plot journal/images/waste-against-grace.png
```

[The journal](waste.md) has the alternatives.

## Through the bridge to Slurm

An urgent request gives 300 of 1,000 busy nodes to a Slurm batch script. Each node is a real `slurmd` of Slurm
22.05.8 with a preemptible holder job and 7 tasks, in 25 pilots, on one idle VM with 32 vCPUs (AMD EPYC). The time
runs from the first send until the script's `srun` runs on the last node. Both runs passed the gate, so no task was
lost. With three requests a row, there is no p99.

| Set-up | Seconds | Nodes disturbed | Pilots lost |
| --- | --- | --- | --- |
| The bridge, with `select/linear` | 13.2, 5.9, 5.2 | 300, 300, 300 | None |
| The bridge, with `select/cons_tres`, `defer` and an epilog | 5.8, 6.1, 6.7 | 300, 300, 300 | None |
| Stock preemption of single-node pilots | 4.2, 4.8, 4.5 | 300, 300, 300 | 300 each time |
| Stock preemption of multi-node pilots | 2.6, 1.9, 1.8 | 302, 309, 301 | Each victim, whole |

The bridge is slower than stock preemption, which ran directly after the first row with the same tuning, one
sleeping process a node and no batch job. The nodes are clean and committed after 0.30 to 0.36 s. The rest is the
end of 300 holders and the job's start. In the 13.2 s request Slurm started the job after 6.4 s, and its `srun` took
the remainder. The pool grew from no node to 1,000 busy ones in 30 and 40 s.

```sh
.venv/bin/python benchmarks/slurm_transfer.py    # As root
.venv/bin/python benchmarks/slurm_transfer.py --no-stock --set SelectType=select/cons_tres \
    --set SelectTypeParameters=CR_CPU --set SchedulerParameters=defer --set Epilog=/bin/true
```

## Gateways

These figures are from `benchmarks/scale.py` on separate virtual machines of 8 vCPUs, with model agents only, one task on
every node, and 30 requests for 300 nodes in each run. The gate passed in each. The machines' speeds vary by up to a factor of 2.

| Nodes; pilots | Gateways | Leader at rest | Its memory | Start latency, p50 / max |
| --- | --- | --- | --- | --- |
| 18,000; 100 | 0 | 28% of a core | 778 MiB | 0.21 / 0.26 s |
| 18,000; 100 | 2 | 17% | 148 MiB | 0.18 / 0.21 s |
| 99,996; 300 | 6 | 36% | 1,022 MiB, after several terms | 0.18 / 0.37 s |
| The same, with the timeouts below | 6 | 54% | 419 MiB | 0.43 / 0.52 s |

At 100,000 nodes the cluster works, but it recovers slowly:

- All agents connect in 150 s. After a failover, the first request was granted after 12 to 19 s, and all nodes were back
  after about 50 s. No task was killed for it.
- A new leader counts a node as silent, and runs a pilot's lease, before it has greeted them. The last row has `leader_timeout_s = 3`,
  `lease_margin_s = 12` and `node_timeout_s = 60`; use those at this size. Its failover still replaced 18 of the 300 pilots' processes.
  With the default timeouts, a new leader can be deposed while it greets the agents.
- A call that changes tens of thousands of nodes, such as a drain of all, is one commit and deposes the leader. Divide it. The
  benchmark's own drain was left out for that reason. The end of 200,000 tasks at once also caused a failover.

### What grows with the node count

| Event | The leader reads |
| --- | --- |
| A heartbeat, a pilot's renewal, a grant, a revocation | The nodes concerned |
| `status`, `/metrics`, a plan while no job waits | Each pilot, and the nodes that no pilot holds in the ordinary way |
| The choice of victims, once for each request | Every pilot's nodes: 3 to 5 ms for each 1,000 |
| A plan while a job waits | Every node. Changes within 50 ms for each 1,000 nodes (at most 0.5 s) share one plan. An urgent request and the regrowth after it wait only for a plan that is running |
| A garbage collection | The objects that are not frozen: 20 to 50 ms, and up to 0.3 s while all agents connect. A full one takes 25 ms for each 1,000 nodes. It is due hourly or when the heap has grown by a quarter, and a leader defers it for a day |
| `node list`, `pilot list`, the dashboard | Every node. All viewers of the dashboard share one map, for which the leader reads at most 20,000 nodes a second |

## The store

| Event | Measured |
| --- | --- |
| Commit of 1 key, p50 / p99 / maximum of 300 | 5.0 / 8.0 / 9.5 ms |
| Commit of 300 keys, the same | 9.5 / 16 / 17 ms |
| The scheduler leader stops, until the next is elected | 0.97-0.99 s |
| The same, and etcd's leader is killed or paused at once | 1.4-1.7 s |
| etcd's leader is killed or paused: the longest commit | 0.7-0.9 s |
| A killed member restarts, through the gate | 1.7-1.8 s |

These are three real etcd 3.4.16 processes and the store client with TLS, on one 32-core machine with one disk,
over loopback, with five runs of each fault. `pytest tests/store` runs the same faults and checks the outcomes.

## Cost of a refusal

`python benchmarks/limits.py` on a 32-core AMD EPYC machine, with real processes, 20 nodes and one replica. Each
figure is the worst of three runs, and the time includes sending the body over TLS.

| Request | Time | Growth of the server's peak memory |
| --- | --- | --- |
| 80 MiB to the scheduler | 73 ms | 0 MiB |
| A million levels of nesting | 20 ms | 0 MiB |
| 8 MiB of empty lists | 56 ms | 12 MiB |
| An array of 10^12 tasks | 14 ms | 0 MiB |
| 300 MiB to a pilot | 0.23 s | 2 MiB |
| 100 million numbers to a pilot | 0.88 s | 381 MiB |
| 10 million entries to a pilot | 2.0 s | 749 MiB |

Only a pilot's own user or an administrator can send it such a body. Beside 1,000 connections of one user that list the nodes without
pause, another user's `status` call takes 4.8 ms at the median, 23 ms at p99 and at most 91 ms (about 590 calls a
run). Alone it takes 3.1 ms.

## Loans

Real processes on one 32-core machine that other work was loading; one run each.

| Command | Result |
| --- | --- |
| `python benchmarks/loans.py`: 200 idle nodes, 4 slots, a window of 20 tasks of 6 s | 93.4 to 93.9% of the idle node-seconds became finished work (target 90%), in three runs on idle VMs with 8 vCPUs. No task was killed by the return, and the big job started 1.3 to 1.9 s before its planned start. On 4 cores of an overloaded machine it was 88% |
| `python benchmarks/offer_race.py`: an acceptance against an urgent request, with random delays | 10,000 races, of which the pilot won 5,008. Pilot, ledger, node and requester agreed in all, and no loan was shortened |

A machine that is too overloaded to end processes within `return_margin_s` returns them late. The node is
still not handed on before it is proven empty.

## Figures for the Theta trace

All figures on this page are from simulation. The trace has the 23,911 jobs of 2022 on Theta, a 4,360-node
machine of the Argonne Leadership Computing Facility. The SPEAR Group at Illinois Tech publishes it as
`data/InputFiles/theta_2022.swf` on the branch `CQSimPlus` of `SPEAR-UIC/CQSim` on GitHub (Kurkure, Sharma,
Wang, Papka and Lan, "CQSim+", SIGSIM PADS 2025).

```sh
nodelease simulate theta_2022.swf.gz --nodes 4360 --pilot-nodes 100-600 --urgent-nodes 300
```

One simulated node stands for 16, so the cluster has 4,352 nodes. Five jobs are clipped to leave the headroom, and 6,264
jobs end at their requested time. The replay takes about 18 minutes of CPU in all (AMD EPYC), and the three policies run in parallel.

| | Kill whole pilots | Reclaim | Reclaim with loans |
| --- | --- | --- | --- |
| Utilization | 91.1% | 99.4% | 99.6% |
| of which batch jobs | 75.3% | 75.2% | 75.2% |
| of which tasks (on loaned nodes) | 15.4% | 23.8% | 24.0% (1.3%) |
| Batch wait: mean / median / p95, hours | 22.0 / 10.4 / 88 | 24.4 / 11.9 / 90 | 23.9 / 11.0 / 93 |
| Refused of 1,455 urgent requests | 24 | 21 | 17 |
| Waste for urgent requests, node-hours | 7,093 | 5,466 | 5,550 |
| All killed tasks, node-hours | 12,802 | 38,697 | 31,611 |
| Pilots killed (their run until then, node-hours) | 1,111 (1,755,430) | 0 | 0 |

![Utilization, batch waits, waste and refusals of the three policies](images/theta-comparison.png)

- Elastic pilots add 8 points of utilization, and no pilot is killed. The mean batch wait rises by about a tenth, and batch
  jobs kill more tasks, because they take back the nodes that pilots grew on.
- Loans add almost no utilization here. Without them, pilots grow on most of the same idle nodes as reclaimable
  ones. Loans cut the killed tasks by 18%.
- The headroom keeps the refusals under 2%. Batch jobs would otherwise often leave fewer than 300 nodes, and an urgent request
  never takes theirs.
- With `--reservation 300`, no request inside the reservation is refused. A reservation adds to the headroom, so one for the
  whole year raises the mean batch wait by half.

The table is one run with one seed. A small change of the input reorders the queue, so compare several seeds before you
trust a small difference in waits or refusals. This command prints the main figures for each of four seeds:

```sh
python benchmarks/trace_replay.py theta_2022.swf.gz --seeds 4
```

Over four seeds, 1.2% to 1.6% of the requests are refused, and loans change the mean batch wait by -4% to +5%. If jobs use
only 56% of their walltime (`--used-percent 56`), loans raise it by 3% to 6%.

## The fault simulator's long run

The 100,800 seeds from 16,000,000 passed at commit `412069d`, in about 5 minutes on 192 cores. Run that many before a
release: a rare race fails 1 seed in 100,000.

## Waste against the grace

![Waste and start delay against the grace, for four workloads](images/waste-against-grace.png)
