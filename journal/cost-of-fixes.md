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
