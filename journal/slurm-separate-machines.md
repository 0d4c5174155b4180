# The bridge on separate machines

## Question

Every test of the bridge has run on one kernel, with one clock and a local directory. Do a script's single start, its deadline and the gate
still hold when the scripts' directory is on a network file system with caches, when the nodes' monotonic clocks differ, when the bridge's wall
clock is wrong, and when a machine is cut off without a reset? One machine cannot show any of these. The smallest cluster that can has eight:
the users with the scheduler, `slurmctld`, the bridge, and five nodes, of which two are reserved.

## Method

`benchmarks/slurm_faults.py` at `77f7410d`, with Slurm 24.11.5 without cgroups, on virtual machines of one core (the users': two) with a round
trip of 2 ms. MooseFS 3.0 with its default caches was the shared file system. Requests for one to three nodes, with a deadline of 60 s,
alternated between a script and a command inside a reservation of two nodes. Slurm got a job of its own every 20 s. One fault of 8 s began about every 20 s:
a kill of the bridge, of `slurmctld` or of a node with all its jobs, or a pause of the first two.

## Results

| | 10 faults | 5 faults, two partitions of 10 s (the bridge, `slurmctld`), the bridge's wall clock 120 s ahead |
| --- | --- | --- |
| Gate | Passed, 259 tasks | Passed, 168 tasks |
| Commands granted; median and maximum answer | 13 of 20; 0.10 s, 12.9 s | 6 of 6; 0.07 s, 24.8 s |
| Scripts granted; median and maximum answer | 13 of 19; 1.5 s, 13.6 s | 5 of 6; 5.6 s, 17.1 s |

Every granted request succeeded, and no refused one ran. No fault fell at a script's deadline, so the runs show that the converted clocks
refuse no timely script, and not that they stop a late one. All refusals were of requests that could have been served:

- **13 in a row, within 20 s.** `slurmctld` was killed 0.3 s after a transfer, before it had saved its state. After its restart it listed four
  holders that had ended as running. The bridge cancelled those only after 30 s, and until then Slurm estimated their nodes as busy.
  It now cancels a holder that it has seen end at once, and refuses no request while enough holders are about to end. A test that restores
  an older state directory of `slurmctld` reproduces the case on one machine.
- **One script, at a restart of `slurmctld`.** Its nodes were unavailable to `sbatch --test-only` until they had registered, and the bridge took
  that for a verdict on the script. It now asks again if an empty job of one node is rejected in the same way. That fix has only a unit test.

## The rehearsal on one machine

It failed the gate once: `slurmctld` lost a job that had started, so the script's `srun` failed and its probes never ran. The request was
`granted` and `failed`, which is true, so the benchmark now accepts a failed script during a fault of `slurmctld`. No such case occurred on the
separate machines. It also showed that holders which were leaving counted against `max_nodes`, so that feasible requests were refused.

## cgroup v2

An emulated guest could not start a pilot within 120 s, so its checks run one real holder with the test as the leader. With `OOMKillStep` and
`MaxMemPerNode`, a task that exhausts the memory fails and the holder lives. After `scancel`, no task's exit was taken for a result.
