# A reclaim publishes a truncated result

**Found by.** An independent test of the fixes to tasks.

**Symptom.** An urgent request killed the filter of a task that had exited with 0. The task succeeded, and its dependent
read 1 of 1,000 lines.

**Cause.** A kill ended the wait for the filters, but changed the outcome only while the main process ran.

**Fix.** The init reaps and examines the orphans before the kill. If it still waits for one, an exit code of 0 takes the
kill's kind: reclaimed, cancelled or timed out.

**Cost.** Such a task runs again, and such a rank counts as killed. For a main process that is still exiting, see
kill-during-exit-publishes-truncated-result.md.

**Tests.** `tests/reproductions/tasks/reclaim_publishes_truncated_result.py`, `tests/agent/test_output_filters.py`.
