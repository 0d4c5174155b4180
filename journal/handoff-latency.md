# Handoff latency

The [baseline](baseline.md) spent 0.9 s of 1.1 s between the plan and the last proof. The floor of that step
is 0.05 s. Machine and method are those of the baseline.

## Kept: no kill(-1) at a close

`perf record -a -g` showed 85% of the samples in the kernel (29% idle), 12.6% in `_raw_write_unlock_irq`, 7% in
`queued_read_lock_slowpath` and 3% in `kill_something_info`. `kill(-1)` signals only the caller's PID namespace,
but scans every process of the machine under the task list's lock, which each fork and exit needs. The init
now signals the pids in its private `/proc`, and falls back to `kill(-1)` if a second listing shows a new one.
The proof is unchanged. With one agent on each machine the gain would be much smaller.

| Alternating runs of 10 requests | `bf90cf1` | `9a05543` |
| --- | --- | --- |
| Start latency, p50 | 1.33, 1.10, 1.24 s | 0.62, 0.63, 0.58 s |
| Start latency, max | 8.87, 1.20, 1.33 s | 0.69, 0.74, 0.68 s |
| Regrowth, p50 | 1.32, 1.20, 1.29 s | 0.94, 0.94, 0.90 s |
| Mean waste against random nodes | 0.47, 0.49, 0.54 | 0.59, 0.60, 0.62 |

`9a05543` also has the bug fixes made since the baseline. The waste ratio rose because tasks are younger when
requests follow faster; the wasted slot-seconds were 6,698 to 9,101 before and 6,733 to 6,815 after.

## Removed: batched outcomes and a later keeper exit (`6c2c4e2`)

The init sent the outcomes of a close together, and the keeper was killed 0.5 s after the proof. They were
measured only together. Start latency, p50 of 8 requests: 0.62 and 0.67 s without, 0.61 and 0.58 s with; the
maxima were 0.68 to 0.73 s on both sides. The first pair of runs exceeded its 60 s limit while the host was
overloaded. The gain is no larger than the spread between runs, so the commit was reverted.

## Not tried

- Samples after the first change: probes (`bash`, `flock`) 1,988, inits 754, agents 642, keepers 460, etcd 213,
  scheduler 54. Process creation and exit dominate, not the scheduler.
- `__ext4_new_inode` in inits and keepers takes 4% of all samples, probably for the spool's one file per outcome.
- A spare is created 0.5 to 2 s after a grant, so back-to-back requests may find none. First requests took
  0.52 to 0.55 s, and requests 3 s apart with frozen pilots 0.33 to 0.36 s.
- The termination signal of a grace period still uses `kill(-1)`.
