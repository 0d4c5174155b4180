# The probe and the gate

## Problem

The gate must see two owners on a node without trusting any daemon. The storm runs 7,000 probes at once beside
about 5,000 daemon processes, under `pid_max` 32768, and restarts 2,100 of them for every request.

## Options

| Probe | Processes | Outcome |
| --- | --- | --- |
| `sh` that ends in `exec sleep` | 1 | Not built: it cannot write an end record, so a completed attempt looks like a killed one. |
| `sh` with a `sleep` child | 2 | Not built: 7,000 more pids. |
| bash that waits in `read -t` on a FIFO | 1 | Chosen. Writing to the FIFO also ends all probes early, so a run with 120 s tasks finishes in seconds. |

CPU time of one start, on a loaded 32-core virtual machine (mean of 200): `/bin/true` 1.3 ms, dash 1.5 ms,
bash 2.4 ms, the probe 8 to 9 ms, and the first probe of an ownership 12 to 14 ms. The difference is two or four
`flock` processes. In a profile of the storm, with other work on the machine, bash and `flock` took 24% of all
samples, and hundreds of dying probes waited in `unlink_file_vma_batch_process`, the lock of the mappings of a
shared file. So part of the measured latency is the cost of killing 2,100 processes on one kernel. A cheaper probe
would need a compiler at install time.

Testing the lock of every earlier owner would cost one `flock` for each past request. The probe instead keeps the
latest ownership in a file and tests only that one, under a mutex, since two concurrent tests of one lock would
see each other. The gap: a probe that is killed between its write and its test skips one test. The order of the
records is a second, independent check. Locks are per epoch, not per owner, so A -> B -> A is covered.

## What went wrong

- The evidence was first on the store's file system, where probes add to the journal that etcd syncs. It moved to
  `/dev/shm`. The machine was too busy to measure the gain by itself.
- Sequential requests make the waste look better than it is: 0.81 of random nodes for the first request and 0.30
  for the mean of 40, because later requests take the nodes that have just regrown. The benchmark prints both.
- A test expected an immediate refusal to exclude stopped agents. It got 44 where 42 were healthy: two had not been
  probed or timed out. A refusal within 50 ms cannot know that, so the test requires the exact count after
  `node_timeout_s`.
- The fault tests found one scheduler bug. An intent with grace 0 that was sent as the store lost its quorum
  committed 40 s later, and the next leader refused the request but still revoked its 32 nodes. The scheduler
  now confirms a store round trip before it writes an intent, and the unchanged test passes.
