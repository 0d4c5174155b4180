# A pilot with a walltime just above its notice starts no task

**Found by.** An independent test of the node's recent fixes.

**Symptom.** A pilot with a walltime of 2.3 s ran no task, although one with 2 s did.

**Cause.** [An earlier fix](short-walltime-shortens-default-notice.md) gave the default notice of 2 s in full, which left less
time than the pilot's startup.

**Fix.** A notice of up to 2 s leaves the first 1.5 s of the walltime, as a walltime of 2 s always did. It is never shorter
than in 0.4.0.

**Cost.** The default notice is shortened with a walltime below 3.5 s.

**Test.** `test_walltime_shortens_only_a_notice_that_would_fill_it` in `tests/scheduler/test_offers.py`, and
`tests/reproductions/scheduler/walltime_just_above_notice_starts_no_task.py`.
