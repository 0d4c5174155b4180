# The storms with one agent on each machine

On one machine, all nodes share a page allocator, a process table and their cores. These runs measure the targets that one kernel would decide.
[heavy-victims.md](heavy-victims.md) has the decisions that followed.

## Method

`benchmarks/site_storm.py` ran against release 0.3.1 (`6ad696a`), the baseline (`bf90cf1`) and this release, alternately on the same machines, each
time on a new store. The older releases ran the present probe and gate through their own SDK. **Every run passed the gate, and every request was granted.**

- Virtual machines with Linux 7.3 and transparent huge pages set to `madvise`. Their speeds differ by up to a factor of 2.
- Three head machines, each with a store member and a scheduler, and one machine for the pilots and the client. TLS, and the default grace.
- A round trip takes 1.6 ms, through tunnels that use the machines' own cores. Clocks are aligned to within half of that.
- The slow file system is a FUSE mount on each node, with 20 ms an operation. It is not shared, and its server uses the node's cores.
- A request takes every node of its group, so the scheduler cannot avoid a slow one. One node in five has one large task.
- The floor is `floor.py` on each machine, in the same series, with huge pages. It has no network.

It leaves out cgroups, tasks that ignore SIGTERM (they cost their notice period), wrapper scripts, GPUs, NUMA and nodes above 32 GiB. The 2-core machines have
2 slots, not 7. The source changed between the series: `e9fac8a` for the heavy storm's first two tables, `dbbfcf3` for the file system, and `d51af5c` for the long
run and the 300 machines.

## The heavy storm

Targets: at most half of 0.3.1, and p99 <= 1.2 x the floor + 0.1 s. The file system is slow unless a row says otherwise.

| 5 nodes of 2 cores, 6 GiB each | Medians of 6 requests | Maximum |
| --- | --- | --- |
| Baseline | 1.39, 1.19, 1.13 s | 1.44 s |
| 0.3.1 | 1.20, 1.26, 1.18 s | 1.43 s |
| 0.3.1, local disk | 0.86, 0.87, 0.78 s | 1.09 s |
| **Now, 15 s after the allocation** | **0.13, 0.11, 0.10 s** | 0.56 s |
| Now, without huge pages, as directly after the allocation; local disk | 0.67, 0.65, 0.66 s | 0.77 s |
| The floor, on the slowest machine | 0.048, 0.048, 0.040 s | 0.059 s |

| 2 nodes of 8 cores, 24 GiB in 1 task and in 7 | Each request |
| --- | --- |
| Baseline, one run | 3.41, 3.33 s |
| 0.3.1 | 3.97, 3.17; 3.48, 4.40; 3.51, 3.09 s |
| **Now, 30 s after the allocation** | **0.23, 0.22; 0.23, 0.49; 0.27, 0.21 s** |
| Now, directly after it | 1.55, 1.66; 1.39, 1.53; 1.49, 1.50 s |
| The floor, medians | 0.27; 0.18; 0.13 s |

The p99 needs a long run: 300 requests on 30 machines of 2 cores, in six groups, each 20 s after the allocation. The floor's maximum on ten of them was 0.049 s, so the target is 0.16 s.

| | Requests | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| The long run | 300 | 0.123 s | **0.716 s** | 0.866 s |
| With the fix below, on the two groups that had been slowest | 10 | 0.088 s | Too few | 0.106 s |

The run had two modes: 158 requests met the target, and 124 took over 0.3 s. The nodes' `/proc/meminfo` showed the cause. One failed compaction ended a collapse for good, with up to
4.7 GiB still in small pages. Short runs had shown such outliers too, and they were wrongly put down to slow machines. The collapse now continues after a failure.

**The first target is met for tasks that have held their memory for 15 to 30 s, in the median, which is a seventh of 0.3.1's or less. The p99 was missed, and was not measured again after the fix.** The ten later requests
are weak evidence, because compaction had been failing less often by then. Directly after an allocation, the latency is 0.45 of 0.3.1's on 8 cores and 0.8 on 2, and far above the floor in huge pages.

## A slow or hung file system

Target: at most 1.1 times the time with a local disk. These nodes have only 1.1 GiB of victims, which makes a fixed cost stand out. Medians of 16 requests:

| Local disk | 20 ms an operation | Hung |
| --- | --- | --- |
| 0.179, 0.179, 0.189 s | 0.168, 0.197, 0.169 s | 0.198, 0.187, 0.209 s |

The ratios are 0.94, 1.10 and 0.89 for the slow one, which meets the target, and 1.11, 1.04 and 1.11 for the hung one, which is at its edge: 1.09 over all
three. Runs differ by as much, and no cause was found. In the first table, the slow file system adds 0.3 to 0.4 s to 0.3.1. The older releases were not run on a hung one.

An earlier series with 6 GiB gave 1.23, 1.24 and 0.87 for the slow file system, from only 6 requests each. The copier was then finishing the output of killed tasks between
the proof and the start, on the same two cores. That now waits until after the start. The two series differ in more than this change, so its own gain is unknown.

## The light storm

Targets: p99 <= 0.10 s, and at most 3 times the computed limit. A request takes all of 300 machines of one core, each with 7 sleeping tasks. The heads have 4 cores.

| | Requests a run | Medians | Maximum | Until the plan | Until the commit |
| --- | --- | --- | --- | --- | --- |
| Baseline | 5 | 0.166, 0.169, 0.150 s | 0.207 s | 13 ms | 81 to 96 ms |
| 0.3.1 | 7 | 0.126, 0.109, 0.126 s | 0.136 s | 12 ms | 65 to 72 ms |
| Now | 20 | 0.126, 0.127, 0.143 s | 0.181 s | 10 ms | 75 to 87 ms |

**Both targets are missed, and this release is no faster than 0.3.1.** There are too few samples for a p99, but the median is already above it.

The limit is about 7 round trips (11 ms) for the request, three commits, the revocation and the grant, plus the C floor of the slowest machine. That floor was 19 and 30 ms
in two rounds, and 7 ms on the median machine. So the limit is 30 to 41 ms, and the medians are 3.1 to 4.8 times that.

On 10 machines the same storm takes 0.06 s, with the commit at 0.04 s. So about 35 ms before the commit and 30 ms after it grow with the node count. The likely causes are the
leader's serial messages, each of which also passes a tunnel on its machine, and the wait for the slowest of 300 machines. They were not separated, and gateways were not tried.

With the final source, 300 requests for all of 10 machines gave a p50 of 0.050 s, **a p99 of 0.174 s** and a maximum of 0.271 s. Each came 0.1 s after the regrowth. The p99 until the plan was
0.023 s and until the commit 0.109 s, so the tail arises on both sides of the commit. It was not traced. [handoff-latency.md](handoff-latency.md) has the attempts to shorten each step.

## The seccomp proof and the deferral

Medians of 30 light requests on 10 machines, three runs each:

| As released | Without the seccomp proof | Without the deferral |
| --- | --- | --- |
| 63, 59, 66 ms | 66, 73, 63 ms | 56, 62, 66 ms |

Neither gains measurably on separate machines. Both stay for now, for the storm on one machine, where [the proof gained 0.04 s](handoff-latency.md) and the target is still
missed. The supplied systemd unit does not use that proof, because a dedicated node waits for the init's exit. If the target for one machine is dropped, the proof should go. The deferral now also
keeps the output of killed tasks away from the start.

## Nodes emptied for nobody

The target is 0 without a fault. In about 1,200 requests on separate machines, one node was emptied for nobody, in a run that had the prediction of teardown turned off. The node had answered its
revocation and was freeing memory on both cores. The scheduler asked again after 0.75 s, got no TCP acknowledgement within about 0.1 s, and took a substitute 20 ms before the proof.
The tunnel probably had no core. Since `7c02cec`, a node that is known to be emptying keeps the long timeout.

The shift, on 36 nodes of one machine, counted one such node in 2 of 6 runs. In the one that was traced, a node was reclaimed for a batch job and offered to another pilot 0.5 s later.
Both runs had a grace as long as the tasks. That was not fixed here.
