# After a restore, a task replaces another pilot's result

**Found by.** An independent test of the operator's tools.

**Symptom.** Task 1 of a second pilot moved `DIR/1` of the first away, and both tasks were `succeeded`.

**Cause.** A task from before a restore took any `DIR/ID` for its own undone success.

**Fix.** A publication modifies its pilot's staging directory. The task fails if that of another pilot was modified no
earlier than 1 s before the result. Both times are the file system's. A deleted pilot of the same name has the same
staging directory, so each queue's first attempt leaves a file `.queue-ID` there. If another queue has one, a result
that precedes the own file is foreign.

**Cost.** One lookup for each attempt. If two pilots use one `DIR` at the same time, a restored task can fail on its own
result. A result is still moved away if its pilot's staging directory was deleted, or is that of a namesake under
release 0.4.0.

**Tests.** `tests/reproductions/operations/restore_replaces_result_of_other_pilot.py`,
`tests/agent/test_attempt_directory.py`.
