# A kill during the main process's exit publishes a truncated result

**Found by.** An independent check of clients' requests against the promises.

**Symptom.** An urgent request arrived while the kernel freed the 4 GiB of a main process that had exited with 0. The
task succeeded, and the result that its filter was to write had 0 of 1,000 lines.

**Cause.** Filters were examined only after the main process was reaped.

**Fix.** If /proc shows that an unreaped main process is exiting with 0, its children and orphans are examined before
the kill. If one is a filter, the attempt takes the kill's kind.

**Failed attempt.** The first version required that every thread had ended. Threads that waited for a core kept the bug.

**Cost.** One read of /proc for each killed attempt. A main process that exits between that read and the signal still
counts as exited.

**Test.** `tests/reproductions/tasks/kill_during_exit_publishes_truncated_result.py`, `tests/agent/test_starvation.py`.
