# The measurements of release 0.6.0

[docs/performance.md](../docs/performance.md) mixed figures of 0.4.0 with current ones, so its rows were measured again. A row that was not says so there, and has no older figure.
This file has the commits, the single runs, and the comparisons with earlier releases. Each section ran on a new idle virtual machine with 32 AMD EPYC cores.
Steal is the share of all cores' time during a script. Every run with a figure passed the gate.

## The light storm, beside 0.5.0 and Slurm

`c6ec67e0` (0.5.0), tuned Slurm, the floor and `c6c0cd6b` ran in that order, three times. Both releases had `--static --warm-up 0 --task-duration 600 --pause 0.4`.
0.5.0 had 20 requests a run, Slurm 3, and `c6c0cd6b` 100. Seconds:

| | Medians of the runs | Pooled | Steal |
| --- | --- | --- | --- |
| `c6c0cd6b`: start latency | 0.150, 0.137, 0.137 | p50 0.142, p99 0.170, max 0.208 | 0.6, 0.1, 0.3% |
| 0.5.0: start latency | 0.200, 0.183, 0.176 | p50 0.186, max 2.68 | 1.6, 0.4, 0.1% |
| Slurm, multi-node pilots | 1.46, 1.29, 1.31 | p50 1.32, max 1.64 | 1.3, 0.1, 0.0% |
| The floor | 0.038, 0.038, 0.035 | p50 0.037, max 0.050 | 0.3, 0.0, 0.0% |
| `c6c0cd6b`: regrowth | 0.304, 0.293, 0.287 | p50 0.296, p99 0.377, max 0.396 | |
| 0.5.0: regrowth | 0.593, 0.615, 0.572 | p50 0.595, max 1.06 | |

The median is 76% of 0.5.0's, and the regrowth half. 0.5.0's maximum is of the run with the most steal; the others had 0.29 and 0.20 s. Neither emptied a node for nobody.
Of the 0.14 s, the plan takes 0.005 s, the kills and their proof 0.09 s, the commit and first start 0.01 s, and the other starts 0.04 s.
On a host that stole 6 to 11%, earlier commits of this release had medians of 0.18 to 0.28 s and single requests of 2 s, and one run emptied 9 nodes for nobody.

The first working version has only the Perl probe. `storm.py --count 8 --task-duration 15` ran alternately at both commits, with 0.2 to 2.1% of steal:

| Three runs | `bf90cf1b` | `e0c65c1e` |
| --- | --- | --- |
| Start latency | 1.29, 1.49, 1.41 s; max 5.9 s | 0.33, 0.25, 0.25 s; max 0.45 s |
| Regrowth | 1.41, 1.55, 1.32 s; max 12.4 s | 0.60, 0.41, 0.46 s; max 1.2 s |
| Nodes emptied for nobody | Not counted | 0, 3, 0 |

## Faults, bursts and single features, at `d9b44baa`

| Script | Runs | Steal |
| --- | --- | --- |
| `burst.py`, without a fault | p50 0.54 and 0.61 s, p99 0.63 and 0.92 s. The plans are done after 0.12 s, and the rest is the handoff | 1.2, 2.1% |
| The same with a failover | p50 0.93 and 0.91 s, p99 1.28 and 1.35 s. The second run emptied one node for nobody, in either scenario | |
| Overload | A peak of 191 a second; of 1,912 a second, 122 are granted at a p50 of 2.4 s. A quiet user's all within 1.1 s | 0.3% |
| `lost_victims.py` | p50 0.074 s without a fault, and 0.075, 0.093 and 0.117 s with dead, stopped and cut-off nodes. No substitutes | 0.1% |
| `tail.py` | p50 0.216 s without a fault, 0.302 s with dead and 0.378 s with stopped agents, 0.193 s with frozen pilots, and 0.241 s in floods | 0.1% |
| `urgent_pilot.py` | 0.674, 0.674, 0.662 s. Before the pilot's reserved descriptor table, on another machine: 0.79 to 0.85 s | 0.2% |
| `storm.py --node-cpu-time` | 31.0, 34.4, 36.0 ms, of which the supervisor has 17 to 20 and the agent 10. Commands and exited processes add 10 ms | 0.1% |
| `heavy_storm.py` | p50 0.067 s, of which 0.056 s pass until the commit | 0.0% |
| `launch.py`, alternately with 0.5.0 | 0.088, 0.089, 0.093 s above the floor; 0.5.0 has 0.106, 0.142, 0.151 s. That is 63% by the medians, where the target is half | 0.0% |
| `urgent_interfaces.py` | The command line: 0.157, 0.139, 0.185 and 0.228 s for 1, 3, 30 and 90 nodes | 1.8% |
| `throughput.py` | 14,265, 14,461, 14,594 a second | 0.4 to 0.7% |
| `slurm_guarantee.py` | p50 0.030 s, max 0.076 s. Slurm finished 139 jobs, with 5% of its nodes idle | 0.0% |

- **The overload's share fell from [90%](bursts-and-overload.md) to 64%, because the peak rose.** It was 131 a second, and 119 were granted under overload.
- **A node's CPU time is half as much again on 32 cores as on four,** where earlier commits took 21 to 24 ms. The cores and the commits were not separated.
- The request of 8.9 s with stopped agents, and the substitutes without a fault, were not traced.
- With 300 nodes on the one machine, MPICH's ranks exited with code 15 before the first collective on 162 of them. UCX's `connect` fails with EADDRNOTAVAIL: the ranks share one address, and exhaust its ephemeral ports.

## The bridge, at `44f52fd5`

`slurm_transfer.py` with its defaults failed, because `fork` returned EAGAIN. The machine has 32,768 pids. With its `slurmd`, its holder and 7 tasks, a node now has 36 threads where 0.5.0's has 30:
the supervisors and the two threads for account lookups are the largest additions. That limits only many nodes on one machine. One run each, of 3 requests for 300 nodes:

| Release; nodes; slots | Seconds | Most threads | Steal |
| --- | --- | --- | --- |
| 0.5.0; 1,000; 7 | 2.46, 2.45, 2.75 | 29,674 | 1.0% |
| `44f52fd5`; 700; 7 | 2.37, 2.56, 2.41 | 24,984 | 0.2% |
| `44f52fd5`; 1,000; 2 | 2.35, 2.25, 2.44 | 29,677 | 0.1% |

## Failovers, tasks, interfaces and simulations, at `97b7dda9`

This commit has the fixes of [needless kills](needless-kills.md). No run of it emptied a node for nobody, where that is counted. Steal was at most 0.3% unless stated.

| Script | Runs |
| --- | --- |
| `burst.py --scenario failover`, four clusters at once, with 1.4% of steal | The slowest requests: 1.60, 1.40, 1.02, 0.98 s. The fault comes 0.02 to 0.2 s after the burst's start, so some bursts of 12 precede it, and the medians mean little |
| Overload, twice more | 142 of a peak of 206 a second (69%), and 129 of 176 (74%) |
| `heavy_storm.py`, directly after the allocation | A local disk 0.199, 0.214, 0.203 s; a slow mount 0.202, 0.204, 0.205 s; a hung one 0.197, 0.205, 0.199 s |
| `slurm_transfer.py --slots 2 --count 6` | p50 2.50 s, max 3.00 s |
| `peers.py`, 32 nodes of 24 slots | 17,296, 16,582, 16,382 a second; HyperQueue 0.27 has 8,975, 8,855, 8,809 |
| `peers.py`, 32 nodes of 2 slots | 8,716, 9,413, 8,569; HyperQueue 8,937, 7,996, 8,536; Dask 2027.1 4,205, 3,837, 4,135; Parsl 2026.12 2,959, 2,875, 2,908 |
| `loans.py` and `idle_agent.py --duration 40`, at the same time | 94.0% of the window, where one run of 0.4.0 had 96.5%. The cause was not traced |
| `trace_replay.py` with 56% of the walltime | The batch wait changes by +7.4, +1.9, +0.2 and +6.7%. 0.4.0 had +1.4 to +6.0% |

The warm workers' run with ignored signals was not repeated; `e69d8c6d` recorded it. The lead over Parsl and Dask [shrank to 1.4 and 1.5 times](feature-interfaces.md#a-second-run) on a shared machine in 0.4.0.

## 100,000 nodes, at `c133ffa0`

`size_targets.py --rates 100 --duration 30 --count 30` ran once, with 0.1% of steal. The gate passed, with 1,747,361 tasks, 3,267 requests and 11,593 loaned nodes.
The manual pools it with [four earlier runs](large-steps.md#the-failed-gate). This run does not show whether a late extension still repeats tasks, because the gate accepts those.

| Phase | Seconds | Nodes reclaimed from pilots |
| --- | --- | --- |
| 300 nodes | p50 0.051, max 0.235 of 30 | 300 of 9,000, so this mostly times free nodes |
| 10,000 nodes | p50 1.37, max 1.40 of 3 | All |
| 100 requests a second | p50 0.46, p99 1.73, max 1.85. The leader is 94% busy | 5,404 of 76,828 |
| Failover | Max 0.64 of 150 | 6 of 3,683 |
| Every node; the restart | 13.9; 10.0 | All |

## Figures that were not repeated

| Rows | Record |
| --- | --- |
| Faults without rest, at `582c78cd` | [Short deadlines](short-deadlines.md#3000-requests-with-the-faster-decisions) |
| 4,000 real agents, at `bc6dc483` | [The site](site-of-4000-agents.md) |

These figures of 0.4.0 left the manual. They are the only ones of their kind:

| Workload | 0.4.0 |
| --- | --- |
| [The heavy storm](storms-on-separate-machines.md) on 5 machines of 2 cores with 6 GiB each; 300 requests | p50 0.12 s, p99 0.72 s, max 0.87 s, before a fix of that tail. Without huge pages p50 0.67 s, and 0.3.1 takes 1.2 s |
| The same on 2 machines of 8 cores with 24 GiB each | 0.21 to 0.49 s after 30 s, and 1.4 to 1.7 s just after the allocation |
| `slurm_heavy_storm.py`, for two nodes on one machine | 24 times as long as nodelease, or 10 times if Slurm's victims use huge pages |
| The light storm on 300 separate machines | p50 0.13 to 0.14 s, max 0.18 s |
| `head_faults.py`: any head machine pauses, with 8,060 agents and 30 requests a second | p99 0.59 and 0.67 s, max 0.85 s. No false failover in an hour |
| [100,000 agents with sockets](loaded-cluster.md), on separate machines | Saturation at 40 to 60 requests a second. The leader's machine is half busy and needs 5.1 to 6.3 GiB. A cold start takes 140 s |
| The bridge with `select/cons_tres`, for 300 of 340 nodes | 2.7 to 3.9 s |
| A reservation of 300 nodes all year, on the Theta trace | No refusal inside it, and half as much batch wait again |
