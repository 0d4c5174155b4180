# A job in the queue cut a pilot's notice, so checkpoints were lost

- **Found by** an independent test with faults and load, in two forms: a backfilled job killed tasks at once, and a waiting job cut the notice of `pilot stop` to 1 s.
- **Cause.** An entry's grace shrank to the time until its planned start, or to what fitted before the first entry. That time also limited the SIGKILL of its victims, and of nodes whose notice had begun.
- **Fix.** For an entry, only the whole `reclaim_grace_s` limits a notice. It takes other nodes before those that are in one. A later entry that would then delay the first is not started, and the first entry's planned start includes its victims' notice.
- **Cost.** Less backfill just before a planned start, and a start that is up to `reclaim_grace_s` later.
- **Tests.** `tests/reproductions/faults/backfilled_job_skips_notice.py`, `waiting_job_cuts_stop_notice.py` beside it, and `tests/scheduler/test_notices.py`, which has a pilot that is stopped, started and resized at once.
