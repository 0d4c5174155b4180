# Power losses under the promise check

## The question

Does anything confirmed get lost when store members and compute nodes lose their unsynced writes under load? The last run with such losses of
compute nodes, in [the promise check](promise-check.md), predates the persistent supervisor, the commits of node sets and the API process. Processes on
one machine share a page cache, so no kill there drops a write. The smallest site for the check's load is nine machines: three heads, five
compute machines, and one for the clients and the file server.

## Method

`python -m tests.fault_harness.machines` ran the mixed load on 40 agents for 300 s, with its seeded kills, pauses, partitions and steps of wall clocks. The heads and
the compute machines had 2 cores, and MooseFS 3.0 was the shared file system. Each run had 17 power losses of a machine: four compute machines and two heads
one at a time, all heads at once, and then all eight together. A loss killed every process and dropped the unsynced writes of the daemons' disks. The kernels and the
file server kept running.

## Results

**No accepted task, result or answer was lost or changed, and no two owners overlapped.** Neither complete run passed every check.

| Commit, seed | Load | Violations |
| --- | --- | --- |
| `f720b0ef`, 1456329374 | | Spoiled. A machine lost power inside its own partition, whose rules outlived the loss, and the command line was not installed |
| The source of `d9b44baa`, 471979867 | 51,006 tasks, 332 requests | 1,841 lookups of the history, and two refusals |
| `3bbdc90a`, 4152052035 | 45,956 tasks, 306 requests; all 226 feasible ones granted | 38 times in the history, and one `ESTALE` |

| Finding | Cause | Outcome |
| --- | --- | --- |
| The history did not cover any time before the loss of all machines | The first leader booted with a wall clock 50,000 s behind. Its correction moved the earlier events too | [Fixed](event-log.md) in `5f0d6d64`. The last run had no such violation, but its first leader's clock was right |
| Two feasible requests were refused in that loss | No clock was left to tell the outage's length | The guarantees state that, and the check now accepts it |
| Grants were stamped up to 62 ms after their first process, in two stretches of about 20 s | **Not traced,** and the record was lost with the machines. That run had failovers together with steps of the leader's clock, for which the manual states an error of up to 1.1 s | The check is unchanged. Its tolerance is narrower than the manual's |
| One dependent got `ESTALE` for its parent's result | Not traced. Eight agents shared each kernel, which is a [limit of that fix](bugs/dependent-gets-estale.md#limits) | The check is unchanged |
| Reading a log failed while the leader's machine was cut from the file server | As designed: the error names `output_directory` after 5 s | The check repeats that read |

For the last, `d9b44baa` answered `unavailable` instead. That was wrong: clients repeat such a call until their timeout, so `urgent wait` became slow and its
message lost the cause. `f8d5ac16` took it back.
