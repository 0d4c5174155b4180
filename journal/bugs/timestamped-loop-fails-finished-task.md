# A loop with changing arguments fails a finished task

**Found by.** An independent attempt to break the fixes of exits.

**Symptom.** 7 of 8 tasks that left such a loop had exit code 74. Release 0.4.0 passes.

**Cause.** Only repeats of one command line count as a loop.

**Fix.** None; it is open. Comparing only the programs' names was rejected without a trial: it would silently kill a
filter's third stage if all stages use one interpreter, and [a truncated success](filter-killed-at-third-pipeline.md) is
worse than a failure that names its remedy.

**Cost.** The script must kill its loop.

**Test.** `tests/reproductions/usage/timestamped_loop_fails_finished_task.py`.
