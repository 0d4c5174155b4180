# What the fixes since 0.4.0 cost

Release 0.4.0 (`59595cc`) and `747385b` ran alternately, three times each, as real processes on an otherwise idle machine
with 32 cores. Each file in `bugs/` has the cost of its own fix.

| Measurement | 0.4.0 | `747385b` |
| --- | --- | --- |
| Light storm, 300 of 1,000 nodes, median of 30 requests | 0.228, 0.178, 0.176 s | 0.197, 0.198, 0.190 s |
| The slowest of those requests | 3.79, 0.286, 0.248 s | 0.432, 0.257, 0.211 s |
| One pilot's tasks per second | 12,346, 13,833, 14,892 | 12,573, 12,596, 12,663 |
| CPU time of the init for each task | 353 to 426 µs | about 620 µs |

By the medians of the runs, a request takes 11% longer and throughput is 9% lower. The ranges of both overlap.

Release 0.5.0 (`8a3f7a1e`) was measured in the same way, on another machine. All gates passed.

| Measurement | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Light storm, median of 30 requests | 0.217, 0.175, 0.172 s | 0.233, 0.214, 0.211 s |
| The slowest of those requests | 0.934, 0.233, 0.237 s | 3.672, 0.768, 0.329 s |
| One pilot's tasks per second | 11,036, 13,636, 14,078 | 11,794, 12,524, 12,715 |
| CPU time of the init for each task | 382 to 534 µs | 645 to 683 µs |

By the medians of the runs, a request takes 22% longer and throughput is 8% lower. The host was busy during the first pair of runs.

## The fixes after `c251ae6c`

`storm.py --static --count 30 --warm-up 0.3` took 300 of 1,000 real agents on an otherwise idle machine of 32 cores, three times each and alternately. All gates passed.

| Measurement | `c251ae6c` | `c9a0d361` |
| --- | --- | --- |
| Start latency, median | 0.237, 0.229, 0.212 s | 0.237, 0.254, 0.213 s |
| The slowest request | 0.307, 0.490, 0.278 s | 0.363, 0.516, 0.262 s |
| Regrowth, median | 0.252, 0.343, 0.359 s | 0.275, 0.380, 0.385 s |
| The slowest regrowth | 0.917, 0.492, 0.550 s | 0.508, 2.088, 0.495 s |
| Nodes emptied for nobody | 0, 2, 0 | 0, 1, 0 |
| The host's CPU time | 933, 839, 852 s | 809, 899, 863 s |
| The time that the cores waited for the host's | 39, 48, 21 s | 25, 77, 17 s |

The start is unchanged within the noise. The regrowth took 7 to 11% longer in each pair, which is less than its range, and was not traced.
