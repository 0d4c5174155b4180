# Baseline

The baseline is commit `bf90cf1`: the first version that works end to end, before any tuning.

## Method

`benchmarks/storm.py` of commit `9a05543` (run 1: `edb139a`) against the baseline's `src/`: 300 of 1,000 nodes,
7 slots, 25 pilots, grace 0, TLS, three replicas, real processes. Each request is sent as soon as 98% of the
slots are busy again. The machine was an otherwise idle VM with 32 vCPUs (AMD EPYC), Linux 6.18, ext4 and
CPython 3.11.

Run 1 used `--count 15 --task-duration 20`, with `perf record` during 15 s of it. Runs 2 to 4 used
`--count 10 --warm-up 0.1`, and alternated with the first change of [handoff-latency.md](handoff-latency.md).

## Figures

Every run passed the gate, and all 45 requests were granted. **45 requests are too few for a p99**, so the
table has the median and the maximum. At about 3 s a request, 300 did not fit in the time available.

| Run | Requests | Start latency, p50 / max | Planned / committed / started, p50 | Regrowth, p50 / max |
| --- | --- | --- | --- | --- |
| 1 | 15 | 1.11 / 1.48 s | 0.008 / 0.90 / 1.11 s | 1.16 / 7.45 s |
| 2 | 10 | 1.33 / 8.87 s | 0.011 / 1.08 / 1.30 s | 1.32 / 2.91 s |
| 3 | 10 | 1.10 / 1.20 s | 0.020 / 0.87 / 1.09 s | 1.20 / 1.24 s |
| 4 | 10 | 1.24 / 1.33 s | 0.013 / 1.00 / 1.24 s | 1.29 / 1.47 s |

In run 2 the vCPUs waited 33 s in total for the host, against 1 to 4 s in the other runs, which may explain
its maximum.

The waste of the first request of run 1, the only one that met tasks of steady-state ages, was 0.76 of random
nodes. `benchmarks/floor.py` took 0.068 s (max 0.075 s, 10 rounds) on the machine of runs 2 to 4.
