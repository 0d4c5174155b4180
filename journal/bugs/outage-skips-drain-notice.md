# A scheduler outage across the end of a drain's grace skipped the notice

- **Found by** an independent test, as a lead. The task got only SIGKILL, so it wrote no checkpoint.
- **Cause.** The leader starts the notice. A new leader found the drain's `kill_time_s` in the past, and killed at once.
- **Fix.** A node that is still `Reclaiming` for its drain had a grace longer than the notice, so the fence postpones the drain's
  `kill_time_s` until the whole notice has passed. A second drain with a shorter grace still limits it, and so does a holder's end.
- **Cost.** After an outage, the node is drained up to one notice period later.
- **Tests.** `tests/reproductions/faults/outage_across_drain_skips_notice.py`, `tests/scheduler/test_notices.py`.
