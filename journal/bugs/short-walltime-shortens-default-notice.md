# A walltime below 8 s shortens the default notice

**Found by.** An independent test, as a lead.

**Symptom.** With `--walltime 5`, a checkpoint of 1.6 s was killed, although the notice is 2 s.

**Cause.** [The earlier fix](walltime-shortens-notice.md) still limited a notice of up to 2 s to a quarter of the walltime.

**Fix.** Every notice that is less than the walltime is given in full. With a walltime of 2 s or less, the default would leave no
time to start a task, and a rejection would break a call that works with release 0.4.0. That case keeps the quarter.

**Cost.** A pilot with a walltime between 2 and 8 s starts tasks for up to 1.5 s less.

**Test.** `test_walltime_shortens_only_a_notice_that_would_fill_it` in `tests/scheduler/test_offers.py`.
