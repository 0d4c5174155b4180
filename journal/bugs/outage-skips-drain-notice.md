# A scheduler outage across the end of a drain's grace skips the notice (open)

- **Found by** an independent test, as a lead. It was confirmed only on the scheduler with model agents.
- **Cause.** The leader starts the notice. A new leader finds the drain's `kill_time_s` in the past, and kills at once.
- **Fix.** None was tried. A new leader could postpone the kill by the notice, but the drain does not store its grace, so one with
  `--grace 0` would be postponed too.
- **Test.** `test_drain_gives_its_notice_after_a_scheduler_outage` in `tests/scheduler/test_notices.py`, marked xfail.
