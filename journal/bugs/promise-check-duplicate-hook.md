# The promise check could not start with an odd seed

- **Found by** a run of the fault harness. `promises_hold` failed in under 2 s, before its cluster had started.
- **Cause.** The test was wrong. Odd seeds add a hook by wrapping `update_site_config`, which a start calls twice since `d33bf0d`.
  The launcher rightly rejected the second hook of the same name. The cleanup then hit the test's mounted output directory, and its
  `EBUSY` replaced that message.
- **Fix.** The test wraps `add_node_defaults`, which a start calls once. Its workload, faults and checks are unchanged.
- **Test.** `FAULT_SEED=3271396559 make test-faults ARGS="-k promises_hold"`.

This is every run. Two ran at a time, on a shared machine with 32 cores, at load averages of 16 to 103.

| Test | Seed | Source | Result |
| --- | --- | --- | --- |
| `promises_hold` | 2431888182 | `b5ae0c3` | Passed, with 45,590 tasks and 154 faults |
| `test_random_faults` | 730499814 | `b5ae0c3` | 5 passed. All 2,929 requests were granted |
| `short_deadlines_are_met` | 2327828160 | `b5ae0c3` | Passed. All 1,011 were granted, the slowest in 2.6 s |
| `reservation_and_priorities_hold` | 1978776342 | `b5ae0c3` | Passed |
| `contended_load` | 4135519429 | `b5ae0c3` | Passed |
| `worlds_are_whole` | 2389885744 | `3fe6ed3` | Passed |
| Command outages and overload | | `3fe6ed3` | 16 passed |
| Large commits and the unverified replica | | `6440ebd` | 3 passed |
| `promises_hold` | 3271396559 | `6440ebd` | **Failed** as above |
| `promises_hold` | 786184525 | `6440ebd` | **Failed** as above |
| `promises_hold` | 1798051523 | `6440ebd` with the fix | Passed |
| `promises_hold` | 3271396559 | `6440ebd` with the fix | No verdict: interrupted for lack of time, after 123 faults |
