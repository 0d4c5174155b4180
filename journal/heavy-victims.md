# Victims that hold memory

A node is clean only when its victims have freed their memory. With release 0.3.1, that made a handoff on separate machines
take 0.7 s for two tasks of 3 GiB and 1.4 s for one of 6.6 GiB, against 0.07 s for tasks that sleep.

## Method

`benchmarks/heavy_storm.py` ran with one node of 5 slots, whose tasks burn their cores, print 40 KiB/s and have touched 6 GiB:
one *large* task, or five *small* ones. No task ignores SIGTERM. The machine had 32 vCPUs (AMD EPYC), Linux 6.18 and
transparent huge pages set to `madvise`. Each figure is the median start latency of 5 requests in one run, and the runs alternated
with 0.3.1. Every run that has a figure passed the gate.

The workload leaves much out. Four or five variants ran side by side and shared the kernel's page allocator, so differences
below 0.1 s mean little. There was one node, no network, no cgroup and no dirty page cache. The victims are Perl processes
with one `malloc` block, and real nodes have 40 times the memory.

## The roofline

A C program with no system involved frees one process at 13 GiB/s on this kind of machine, and all processes together at 30 to
40 GiB/s. That gives 0.46 s for the large task and 0.15 to 0.20 s for the small ones. The commits and the start add about 0.03 s.
In huge pages, 6 GiB take 0.02 s. `floor.py --node-memory-mb` was not run beside these series.

## Each option alone

| Large task | Three runs | Largest maximum |
| --- | --- | --- |
| 0.3.1, grace 0 | Timeout*, 0.568, 0.645 s | 0.784 s |
| 0.3.1, default grace | Timeout*, 0.565, 0.533 s | 0.700 s |
| 0.3.1, 20 ms for each file operation | Timeout*, 0.798, 0.816 s | 1.102 s |
| Grace 0 | 0.578, 0.613, 0.573 s | 0.843 s |
| Default grace | 0.550, 0.637, 0.561 s | 0.728 s |
| `process_mrelease` from 3 threads, grace 0 | 0.613, 0.615, 0.570 s | 0.754 s |
| The same, default grace | 0.605, 0.666, 0.563 s | 0.871 s |
| The same from 1 thread | 0.720, 0.689, 0.544 s | 0.925 s |
| **Huge pages** | **0.045, 0.049, 0.050 s** | 0.056 s |
| 20 ms for each file operation | 0.619, 0.691, 0.613 s | 0.785 s |
| A hung file system | Three timeouts* | |

| Small tasks, default grace | Three runs | Largest maximum |
| --- | --- | --- |
| 0.3.1 | 0.232, 0.234, 0.223 s | 0.287 s |
| Now | 0.323, 0.277, 0.255 s | 0.386 s |
| **Huge pages** | **0.079, 0.063, 0.036 s** | 0.099 s |

\* The whole run, with the cluster's start, had a limit of 45 s. The cause of these timeouts was not traced. On a hung file system, each
request waits 2 s for the rank's log after its start, which may explain those three.

One later run of 3 requests each gave 0.521 s on the local disk, 0.543 s with 20 ms an operation and 0.518 s on a hung file system.
The slow file system thus costs 1.04 to 1.13 times the local disk in four runs, against 1.4 to 1.5 times in 0.3.1. The small tasks were slower
than with 0.3.1 in all three runs. They had other neighbours, and the cause was not separated from that.

## Removed: `process_mrelease` (`025fb4a`)

In C it frees one large process 2.5 times faster. In the init it gained nothing. The call fails before the signal, and again once the
victim has begun its exit, which takes some tens of microseconds. The C program signals and calls from the same thread. The init started
threads that retried the call until the signal, and they probably lost that race while they waited for the GIL; their results were not
recorded. A task that calls `exit` in its own signal handler offers no such moment at all. `PTRACE_O_TRACEEXIT` would hold the victim
without a race, but makes the init a tracer of its tasks, and was not built.

## Not a default: huge pages

`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` makes the large handoff 12 times faster. Its cost, in three runs each on a busy machine:

| Program | Peak memory without, with | CPU time without | CPU time with |
| --- | --- | --- | --- |
| Python that does nothing | No measurable change | 23 to 29 ms | 23 to 26 ms |
| 3 million Python strings | 259, 260 MiB | 883 to 923 ms | 862 to 990 ms |
| 1 GiB, all written | 1,032, 1,032 MiB | 929 to 1,087 ms | 139, 271 and 4,279 ms |
| 1 GiB, one byte written in each MiB | At most 13, **1,031 MiB** | 31 to 43 ms | 85 to 172 ms |

A task with a sparse heap could be killed for memory that it never needed before, so nodelease does not set the variable. It needs no option
either: tasks inherit it from their submitter, and a site can set the kernel's mode to `always`. The effect on the rate of short tasks was
not measured.

## The default grace

On one node it costs no more than grace 0, as the first table shows. When 300 nodes share 32 cores it still adds 0.06 to 0.10 s, against
0.63 to 0.71 s in 0.3.1. The likely cause is that the init stops each main process and reads its status before the signal.

## Not tried

A warm page cache for the command, killing slow victims first, and overlapping the teardown with the next start.
