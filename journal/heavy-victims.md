# Victims that hold memory

A node is clean only when its victims have freed their memory. With release 0.3.1, that made a handoff on separate machines
take 0.9 s for 6 GiB and 3 to 4 s for 24 GiB, against 0.06 s for tasks that sleep. [The first attempts](#the-first-attempts) gained
nothing. Now the agent moves memory into huge pages while a task runs, and frees what is still in small pages on several cores.
[storms-on-separate-machines.md](storms-on-separate-machines.md) has the method and the comparison with the targets.

## The roofline, in C

Seconds from SIGKILL until every victim is reaped, on a virtual machine with 8 vCPUs (AMD EPYC), 32 GiB and Linux 7.3. Transparent huge
pages are set to `madvise`. Three runs each.

| Victims | Method | Seconds |
| --- | --- | --- |
| 1 x 12 GiB | SIGKILL alone | 1.48, 1.95, 1.88 |
| | 3 threads each send SIGKILL and then call `process_mrelease` | 1.83, 0.69, 0.84. **3, 1 and 0 of the calls failed** |
| | The exit is held with `ptrace`; 1 thread | 1.04, 0.99, 0.75 |
| | The same, 3 threads | 0.66, 0.86, 0.73 |
| | The same, 7 threads | 0.62, 0.75, 0.64 |
| | Held until 4 threads have finished | 0.84, 0.81, 0.79 |
| | Huge pages from the start | 0.11, 0.12, 0.07 |
| | **`MADV_COLLAPSE` from outside, beforehand** | **0.11, 0.08, 0.07** |
| 2 x 6 GiB | SIGKILL alone | 1.09, 1.10, 0.91 |
| | Held; 3 threads each | 0.68, 0.79, 0.68 |
| 7 x 3 GiB | SIGKILL alone | 1.24, 1.26, 1.25 |
| | **`MADV_COLLAPSE` beforehand** | **0.06, 0.06, 0.06** |

One core frees 6 to 8 GiB/s of small pages, and all cores together 17 to 19 GiB/s. So threads gain at most 2.7 times, and nothing when each core
already has a victim. Huge pages are freed at over 100 GiB/s by one core, and help every kind of victim.

Threads do little for huge pages: 7.5 GiB took 0.040 to 0.052 s alone, 0.050 to 0.065 s with one more thread and 0.031 to 0.036 s with four
(on a shared machine). The agent uses none there.

## Each option alone

Start latency on five machines of 2 cores, each with 6 GiB in one task or two, with the default grace and a local disk. Medians of three
alternating runs of 6 requests.

| Variant | Medians | Maximum |
| --- | --- | --- |
| 0.3.1 | 0.86, 0.87, 0.78 s | 1.09 s |
| Now, with `huge_pages` and `parallel_release` off | 0.91, 0.87, 0.83 s | 1.21 s |
| The parallel release alone | 0.67, 0.65, 0.66 s | 0.77 s |
| Huge pages, 15 s after the allocation; the release then has nothing to do | **0.10, 0.09, 0.11 s** | 0.48 s |

With 2 cores the release has one thread, and the nodes with two tasks get none. On 8 cores with 24 GiB that were just allocated, it gave 1.39 to
1.66 s, against 3.09 to 4.40 s in 0.3.1. Of those, about 0.3 s are 0.3.1's wait for the slow file system.

## Kept: huge pages for memory that is fully written

`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` made a sparse heap grow from 13 to 1,031 MiB, because it decides before the memory is used. The agent
decides afterwards. A child reads `/proc/PID/pagemap`, and calls `process_madvise(MADV_COLLAPSE)` on each 2 MiB whose 512 pages are all present,
anonymous and mapped once. That excludes holes, the zero page, swap and pages shared after a fork, each of which a collapse would allocate.

Its cost to programs with 2 GiB, three runs each on 8 idle cores:

| Program | Seconds without | Seconds with | Memory without, with | Moved | The child's CPU time |
| --- | --- | --- | --- | --- | --- |
| Random updates | 6.6, 6.3, 8.9 | 6.5, 8.9, 7.1 | 2,048, 2,048 MiB | 2,046 MiB | 0.9 to 1.5 s |
| Streaming | 8.8, 9.6, 11.4 | 8.6, 11.0, 11.3 | The same | The same | 1.1 to 1.4 s |
| Arithmetic only | 7.3, 7.2, 7.4 | 7.2, 7.6, 7.8 | The same | The same | 1.4 to 1.7 s |
| One word written in each MiB | 7.6, 7.8, 7.4 | 7.6, 7.8, 7.5 | **8, 8 MiB** | None | 0.01 s |
| 15 million Python strings | 9.4, 10.4, 9.0 | 8.4, 9.0, 10.2 | 1,036, 1,036 MiB | **276 to 544 MiB** | 0.7 to 0.9 s |

No change of speed stands out from the noise. The longest pause was 4 ms, with and without. The copy costs about 0.65 s of CPU time for each GiB,
which on a full node comes out of the tasks' time. A grant may therefore copy the machine's memory once, and then once more in each 5 minutes:
under 1% of the cores at 4 GiB a core. A process that is still growing is left alone.

- **Python's small objects mostly do not qualify.** Two thirds of their ranges lack exactly 8 of 512 pages, probably for the alignment of its arenas. Allowing that
  would add 1.6% to such a task's memory. It was rejected, so that no task needs more memory than before.
- **Threads do not speed up one process's collapse:** 12 GiB took 7.2 to 9.7 s with one and 6.8 to 8.5 s with four. There is one child for each
  process, and at most one for each 8 cores.
- **The gain needs time.** A node of 2 cores took 4 to 14 s for 6 GiB. These virtual machines return free pages to their host, so each new huge page faults there first.
- **Compaction fails now and then on a full node.** The first version gave up at the first `ENOMEM`, which cost the long run its p99. The child now skips
  that range, and gives up after 100 failures in a row.
- `MADV_COLLAPSE` ignores the mode `never`, so the agent reads the mode itself.

### The surprise: the child inherits the exit

`process_madvise` holds a reference to the address space, and whoever drops the last one frees it. A victim of 4 GiB was reaped after 1.11 s
without a collapse, and after 0.004 s during one, while the child took the 1.1 s. The namespace then looks empty, although its memory and
mapped files are still in use.

| Who could meet that memory | What prevents it |
| --- | --- |
| The next owner | The proof waits for the child's exit. The child has the agent's tag, so a restarted agent waits too |
| The next task of the same pilot | The outcome waits for it, for at most a second for each GiB |
| The next program of the task's own script | Nothing can. The first version collapsed every descendant and had this fault. Now only the init's children are collapsed, unless the site sets `huge_pages_in_descendants` |

So **a program under a wrapper script that does not `exec` it gets only the parallel release by default.** Stopping the script until the child has
finished would race with notices and need an undo after a crash. Tracing the program during the whole collapse would lock out debuggers. Neither was built.

The first version also held every signal until the child had stopped, for up to 50 ms. Now only a process of 4 GiB or more waits, whose exit needs
reports of progress. That change was not timed alone.

## Kept: a parallel release under `ptrace`

The first attempt blamed the GIL for losing the race with the victim's exit. That was at most half of it: C loses it too, as the first table shows.

| Way to win | Verdict |
| --- | --- |
| Signal and call from one thread | Lost 4 of 9 calls in C, and has no answer to a handler that calls `exit` |
| Hold a reference to the address space | `process_mrelease` finds it through the victim, which detaches anyway |
| `MADV_DONTNEED` on disjoint ranges | `process_madvise` allows only `COLD`, `PAGEOUT`, `WILLNEED` and `COLLAPSE` on another process. `PAGEOUT` needs swap |
| Raise the priority of the exit, or pin it | Not built. In a reclaim all of the node's tasks die, so no neighbour competes |
| **`PTRACE_O_TRACEEXIT`** | Chosen. The victim stops at the start of its exit, after SIGKILL, after SIGTERM's default action, and in a handler's `exit` |

The agent forks the tracer just before the signal, and only for a process of 512 MiB that has more than one core's share of the memory. The init
is unchanged. The tracer lets the victim go 1 ms after its threads have started, because the victim's own core is worth having (the row "held until").
A kernel timer kills the tracer after 0.25 s, so a stopped one keeps nothing alive. A notice other than SIGTERM to all processes is not traced, because it
may start a tool such as CRIU.

## Kept: victims by time to empty

An agent's heartbeat predicts its teardown from its small pages. A victim's cost includes 20 nodes waiting that long, because the cost index
cannot depend on the request. Requests for 2 of 10 heavy nodes, each 2 s after the previous victims had allocated again, 7 in a run:

| | Medians | Maximum |
| --- | --- | --- |
| By lost work alone | 0.54, 0.78, 0.62 s | 0.99 s |
| With the prediction | 0.50, 0.45, 0.53 s | 0.68 s |

The gain is small here, and its price in lost work was not measured. The youngest tasks are the cheapest and also the ones in small pages, and a prediction is up to 5 s old.

Killing slow victims first was not built. All revocations of a request leave in one commit, so no order exists unless the scheduler is waiting
on purpose, and then the default grace leaves three quarters of the deadline for the exits.

## Not built: overlapping the teardown with the next start

The inherited exit above is exactly such an overlap, and would make every victim "exit" in milliseconds. It fails both conditions for one. A mapped file
stays open with the address space, and with it its lock or device. And the next owner can fault memory in on all cores faster than one core frees
it, so it can meet the out-of-memory killer. After a collapse, the most that an overlap could save is 0.04 to 0.2 s.

## Not built: a warm page cache

Starts after `drop_caches`, on a local disk, three runs each:

| Command | Cold | Warm | After reading the program and its libraries |
| --- | --- | --- | --- |
| `perl -e1` | 21 to 28 ms | 4 ms | 9 to 12 ms |
| Python with five imports | 222 to 283 ms | 139 to 187 ms | 241 to 272 ms |

The agent can know only the program and its libraries, and an interpreter's time goes into files that it opens later. The gain is 15 ms for a small program that
no task has used, and each handoff would pay a fork to read as the user. A slow shared file system was not tried, and would show more.

## Against the baseline

`bf90cf1` has neither the heavy workload nor its gate, so a plain SDK script timed both commits, alternating on one idle machine of 32 cores.
A request with a grace of 0 took both nodes of a local cluster. Cells are the medians of three runs of 3 requests. **These runs have no gate.**

| Victims on each node | `bf90cf1` | `59edc54` |
| --- | --- | --- |
| One process that burns a core and has held 6 GiB for 15 s | 0.519, 0.514, 0.697 s | 0.044, 0.050, 0.086 s |
| 7 shells that print 25 KB a second, on a local disk | 0.040, 0.034, 0.041 s | 0.034, 0.026, 0.027 s |
| The same with 20 ms for each operation on `output_directory` | 0.042, 0.039, 0.038 s | 0.026, 0.030, 0.032 s |

The slow file system did not delay the baseline on this workload. A hung one was not tried there, and the baseline has no bridge to Slurm.

## With the persistent supervisor

`heavy_storm.py --nodes 2 --slots 2 --node-memory-mb 4096 --large-fraction 0.5 --task-age 6` ran for 22 minutes at `fa59eb0f`. Both nodes, the three
replicas and the store shared four cores of a machine whose load average reached 100, with 1% of steal. So it shows overload, and does not replace
the run on separate machines. The gate passed, and 143 of 143 requests were granted.

The p50 was 0.091 s, against a floor of 0.017 s that was measured before the load. Requests above 0.2 s came in bursts, up to 0.47 s. One took 2.67 s,
nearly all of it between the plan and the commit, and its cause was not traced. 143 requests give no p99.

## Three traces

- **A latency of 27 s in the shift** was the scheduler waiting on purpose. The benchmark compressed tasks to 30 s but kept the default grace of 30 s.
  The maxima of four such runs were 22.5, 14.5, 27.9 and 7.7 s, and 1.6 s in both runs with the grace compressed too.
- **The three timeouts on a hung file system** were not reproduced as a hang. The same command with a quarter of the memory takes 27 s, with latencies of 0.3 s, because each
  request waits 2 s for its rank's log. With the whole memory, five requests exceed 45 s. Seven later runs on separate machines all finished.
- **Small tasks slower than in 0.3.1:** not confirmed, and not tested alone. With both options off, four nodes of small tasks and one large one take 0.91, 0.87 and 0.83 s against
  0.86, 0.87 and 0.78 s. The earlier runs had different neighbours on one kernel. With huge pages, small tasks exit sooner than a large one.

## The first attempts

These ran on one machine, before all of the above.

### Method

`benchmarks/heavy_storm.py` ran with one node of 5 slots, whose tasks burn their cores, print 40 KiB/s and have touched 6 GiB:
one *large* task, or five *small* ones. No task ignores SIGTERM. The machine had 32 vCPUs (AMD EPYC), Linux 6.18 and
transparent huge pages set to `madvise`. Each figure is the median start latency of 5 requests in one run, and the runs alternated
with 0.3.1. Every run that has a figure passed the gate.

The workload leaves much out. Four or five variants ran side by side and shared the kernel's page allocator, so differences
below 0.1 s mean little. There was one node, no network, no cgroup and no dirty page cache. The victims are Perl processes
with one `malloc` block, and real nodes have 40 times the memory.

### The roofline

A C program with no system involved frees one process at 13 GiB/s on this kind of machine, and all processes together at 30 to
40 GiB/s. That gives 0.46 s for the large task and 0.15 to 0.20 s for the small ones. The commits and the start add about 0.03 s.
In huge pages, 6 GiB take 0.02 s. `floor.py --node-memory-mb` was not run beside these series.

### Each option alone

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

\* The whole run, with the cluster's start, had a limit of 45 s. See [the traces](#three-traces).

One later run of 3 requests each gave 0.521 s on the local disk, 0.543 s with 20 ms an operation and 0.518 s on a hung file system.
The slow file system thus costs 1.04 to 1.13 times the local disk in four runs, against 1.4 to 1.5 times in 0.3.1. The small tasks were slower
than with 0.3.1 in all three runs. They had other neighbours, and the cause was not separated from that.

### Removed: `process_mrelease` (`025fb4a`)

In C it frees one large process 2.5 times faster. In the init it gained nothing. The call fails before the signal, and again once the
victim has begun its exit, which takes some tens of microseconds. The C program signals and calls from the same thread. The init started
threads that retried the call until the signal, and they probably lost that race while they waited for the GIL; their results were not
recorded. A task that calls `exit` in its own signal handler offers no such moment at all. `PTRACE_O_TRACEEXIT` would hold the victim
without a race, but makes the init a tracer of its tasks, and was not built.

### Not a default: huge pages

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

