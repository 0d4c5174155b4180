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

## 869 repeated tasks under starved model agents

One run with 20,000 model agents failed the gate with 869 `repeated_task` violations. Its processes of 2,000 agents had stalled for
up to 23 s, and 41 leases had expired. Its records were not kept, so the failure was reproduced small: 7 slots, tasks of 6 s, a
lease of 4 s with a margin of 4 s, and SIGSTOP for one process.

| Paused | Pause | Tasks that ran again | Violations | Their first attempts |
| --- | --- | --- | --- | --- |
| 5 of 20 model agents | 6 s | 0 | 0 | |
| The same | 20 s | 35 | 35 | All "ended" at the instant of the SIGCONT, over 15 s after the lease |
| The same, after the fix | 20 s | 35 | 0 | Killed at the end of the lease |
| 1 of 4 real agents | 20 s | 7 | 4 | 3 were killed. 4 ended within the lease, while their agent was silent |

**The system was right.** The pilot requeued each attempt after the lease and its margin, and recorded it as `lost`. With a real
agent, the last old attempt ended 3.9 s into the pause, and the first repeat that the gate printed began after 13.9 s. The
guarantees allow the repeat of a finished attempt whose node stays out of reach that long.

**The model was wrong.** It had no kernel timer. After a stall its overdue timers fired, so tasks that a real kernel would have killed
wrote end records, some of them after their successors had ended. It now completes nothing after the time of its `SetKillTimer`.

**The gate's verdict was right, and its words were wrong.** It knows only the faults that a test injects, so it called these attempts
"completed undisturbed". Excusing every attempt that the pilot calls `lost` was rejected: the gate would then trust a daemon, and
pass a bug that lets leases expire. Such a repeat still fails the gate, as `unexplained_loss`.

A wrong first control paused a service host instead of an agent, and showed no repeat at all. The 20,000-node run has not been
repeated. 41 leases explain at most 287 repeats with 7 slots, so more nodes must have been declared lost than that count shows.
