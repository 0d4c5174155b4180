# After a restore, a task replaces another pilot's result

**Found by.** An independent test of the operator's tools.

**Symptom.** Task 1 of a second pilot moved `DIR/1` of the first away, and both tasks were `succeeded`.

**Cause.** A task from before a restore took any `DIR/ID` for its own undone success.

**Fix.** A publication modifies its pilot's staging directory. The task fails if that of another pilot was modified no
earlier than 1 s before the result. Both times are the file system's.

**Cost.** If two pilots use one `DIR` at the same time, a restored task can fail on its own result. A deleted pilot of
the same name has the same staging directory, so its results are still moved away.

**Tests.** `tests/reproductions/operations/restore_replaces_result_of_other_pilot.py`,
`tests/agent/test_attempt_directory.py`.
