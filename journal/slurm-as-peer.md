# Tuned Slurm as the peer

## Problem

The targets compare the storms with tuned Slurm. Slurm had never run the heavy victims, and its figure for the light storm came from
a benchmark that [slowed it down](slurm-start-delay.md#causes), by a factor of 2 at 250 nodes. Both benchmarks now append to the
storms' samples, and `report.py` prints the ratios.

## The tuning

Victims get no grace and `KillWait=1`. Slurm has `select/linear`, whose search for victims is the [cheapest](slurm-congestion.md), no
pause between passes, no accounting and no `Epilog`. `srun` starts the command without a batch job. Every task ends at its first
SIGTERM. `proctrack/cgroup`, which real sites use, was not tried.

## The light storm

`storm.py --static` of `14d3fa9` and `slurm_preemption.py --kind multi-node --count 3`, in the same three runs on an idle VM with 32 vCPUs,
for 300 of 1,000 nodes. Slurm's victims are one sleeping process a node and its command is `date`, where ours are seven probes and a probe.

| Run | nodelease, p50 | Slurm, p50 (range) | Ratio |
| --- | --- | --- | --- |
| 1 | 0.194 s | 0.95 s (0.93-1.59) | 4.9 |
| 2 | 0.167 s | 1.38 s (1.35-1.46) | 8.3 |
| 3 | 0.165 s | 1.46 s (1.46-1.48) | 8.9 |

The target of 15 is **missed**. It assumed Slurm's 1.88 s on the uncorrected benchmark, and would now need 0.09 s from us.

## The heavy storm

`heavy_storm.py --pilots 1` of `96ff160` and `slurm_heavy_storm.py`, alternately on one VM with 8 vCPUs, with
`--nodes 2 --request-nodes 2 --slots 3 --large-fraction 0.5 --count 3`. One node has one task of 6 GiB and the other three of 2 GiB, and each
file operation takes 20 ms. All processes are real, and our runs passed the gate. The cells are the medians of three runs.

| System | Seconds | Max | Ratio |
| --- | --- | --- | --- |
| nodelease, default settings, tasks that are 15 s old | 0.081, 0.072, 0.076 | 0.086 | |
| Slurm | 1.80, 1.78, no result | 1.84 | 24 |
| Slurm, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` for the victims | 0.79, 0.81, 0.78 | 0.81 | 10 |

Slurm's third run had not ended after 80 s, and we did not find out why. With a local disk it took 1.73 s, in one run.

Huge pages are the tuning that an administrator could add, so 10 is the fair ratio. Slurm's times are those of `slurmd`'s polls
for an ending job, at 0.67 and 1.67 s, plus about 0.12 s for the start. The ratio therefore moves in steps with the victims' size. It
was not measured for younger tasks.
