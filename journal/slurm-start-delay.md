# Where the time goes between clean nodes and a batch script's start

## Problem

Through the bridge, 300 of 1,000 nodes were clean after 0.3 s, and the script ran after 5 to 13 s. The target is 2.5 s.

## Result

`benchmarks/slurm_transfer.py --count 2`: 1,000 real `slurmd` of Slurm 22.05.8 with `select/linear`, 7 tasks a node, one idle VM
with 32 vCPUs, three alternating runs. Both releases ran on the corrected private Slurm of cause 1, and every run passed the gate.
The time runs from the first send until the script's `srun` runs on the last node.

| Release | Seconds |
| --- | --- |
| 0.3.1 | 10.18, 3.37; 2.84, 2.81; 3.03, 2.75 |
| `6743361` | 2.22, 2.42; 2.24, 2.35; 2.11, 2.27 |

So the target is met in that set-up, and **most of the distance from 5 to 13 s was a fault of the benchmark**. The changes to the
bridge gain 0.7 s in the median, and remove the stalls of 10 s and more. The job is submitted after 0.15 s, the nodes are
committed after 0.33 s, the job is released after 0.43 s, and its first rank runs after 1.4 to 1.8 s.

**With `select/cons_tres` the target is missed:** 2.7 to 3.9 s for 300 of 340 nodes. That plug-in waits until every holder has
completed. `select/linear` starts a job with a node list while its nodes are still completing: with an `Epilog` of 3 s, the job
started after 1.2 s under `linear` and after 3.4 s under `cons_tres`, whether the holders exited or were cancelled. The nodes
are proven clean before the release, so only a fenced agent and the site's `Epilog` can overlap the script.

## Causes

The benchmark now prints Slurm's steps from `slurmctld`'s log. `perf` and the daemons' debug logs gave the rest.

1. **Every step's end read all of `/proc`.** Before SIGKILL, `proctrack_g_signal` lists the step's pids, and `proctrack/pgid` does
   so by reading every `/proc/PID/stat`. All nodes shared one process table, so the cost was the square of the cluster. We had
   blamed the exit of Python, at 10 ms a holder. Each `slurmd` now has its own PID namespace, as a real node has. For 75 of 250
   nodes on 8 cores, the time from the release to the last holder's end fell from 1.5 s to 0.8 s, and stock preemption from 1.05 s
   to 0.43 s.
2. **Each scheduling pass searched the whole pool for victims.** A node list does not limit that search: `_pick_best_nodes` adds
   the nodes of every preemptible job, and `cons_tres` then removes those jobs one at a time. Such a pass took about 0.5 s at 1,000
   nodes, with the write locks. Excluded nodes are left out, so the job now excludes the rest of the pool.
3. **A pass that came before the holders' exit preempted them.** That queues two signals for each holder, ahead of the messages that
   free the nodes. It is the likely cause of the stalls (12.3 s, 12.1 s and once 70 s), which never occurred with cancelled
   holders. We did not trace one of them.
4. **Free nodes waited for a pass.** In 22.05 and 26.11 only `MESSAGE_EPILOG_COMPLETE` schedules at once, and not with `defer`. A node
   sends it if the site has an `Epilog`, or if the job was still alive when `slurmd` was told to end it. Everything else waits for
   a loop of 1 s and for `batch_sched_delay`, by default 3 s.
5. **The bridge slept** 50 ms between any two calls.

## Options

Seconds for each request. The variants alternated within one cluster. All rows have the correction of cause 1.

| Holders end by | 300 of 1,000, `linear` | 300 of 340, `linear` | 300 of 340, `cons_tres` | The same with an `Epilog` |
| --- | --- | --- | --- | --- |
| Their own exit, as in 0.3.1 | 12.29 | | | |
| The same, without Python's finalization | 3.65 | 2.80, 3.09 | 3.53, 3.42, 3.47 | 12.13, 3.79, 3.73 |
| `scancel`, and their own exit | 2.75 | 2.16, 2.28 | 3.53, 3.51, 3.48 | 3.49, 3.59 |
| **`scancel` alone** | 3.06 | 1.98, 2.20 | 2.72, 3.87, 3.49 | 3.89, 3.57 |
| `scancel` alone, with the finalization | | 2.20, 2.26 | | |

The columns of 340 nodes have the changes for causes 2 and 5, and a later and faster agent.

| Change | By itself | Decision |
| --- | --- | --- |
| `scancel` directly after the release | 0.8 s under `linear`, nothing in the median under `cons_tres`, and no stall in 26 requests | Kept. Holders end as `CANCELLED` |
| Not telling cancelled holders to exit | Within the noise here | Kept for cause 4: a holder that exits first sends no epilog message. If `scancel` fails, they are told |
| Excluding the pool's other nodes | Passes of 2 ms, for 300 of 450. Without it, `cons_tres` with an `Epilog` at 1,000 nodes took 5.5 to 6.0 s with every way to end the holders | Kept. Preemptible jobs outside the pool are still searched |
| No pause after a call that changes jobs | 0.05 to 0.07 s, in 2 of 2 requests for 8 nodes | Kept. The pause after a listing still bounds any loop |
| `os._exit` in the holder | About 0.1 s, near the noise | Kept: it is one line |
| `sched_min_interval=200000` in place of `defer` | 12 nodes on a loaded machine were allocated 0.4 to 1.0 s after the release, against 3 s in 3 of 4 requests | Recommended; see [slurm-congestion.md](slurm-congestion.md) |
| A reservation, and the release after the last exit | Not built | It needs an operator, and the release itself would wait for the loop of cause 4 |

The first version took the excluded nodes from the partition with ClusterShell's `NodeSet`, which had not finished after 40 s for
10,240 names like `x1000c0s0b0n0`. Trying such names showed a second fault: Slurm rejects a range in the middle of a name, such as
`x1000c4s[2-3]b1n1`, so `ReqNodeList` could not work on those sites. The bridge now folds only a trailing number.

## What remains

Holders that are shell scripts hand 300 nodes to a job in 0.7 s (`slurm_release.py --cases exit`, `cons_tres`), and `srun` then needs
0.5 to 0.8 s. With our 0.43 s, that is a floor of about 1.8 s. Under `cons_tres` we are 1.7 s above it, while more than half of the
CPU time is idle. A sample of the kernel's stacks showed about 200 exiting processes in `unlink_file_vma_batch_process`: a holder has
eight Python processes, and those of all nodes queue for the locks of the same shared libraries. `slurmd` polls an ending job after
0.02, 0.07, 0.17, 0.67 and 1.67 s, so a holder that misses the fourth poll costs another second. Separate machines share no such lock,
but Slurm was not run on them. Replacing the sentinel and its parent by a smaller program would remove a quarter of those processes.
