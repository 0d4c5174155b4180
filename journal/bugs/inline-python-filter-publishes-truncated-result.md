# An inline Python filter publishes a truncated result

**Found by.** An independent attempt to break the fixes of exits.

**Symptom.** A task succeeded with 65 of 100 lines, after its filter was killed at the timeout.

**Cause.** `python - <<EOF` was exempt from exit code 74, although it can read the task's output from another
descriptor.

**Fix.** The exemption is removed, because a pipe that has been read and closed leaves no trace.

**Cost.** [A monitor of that form](background-monitor-fails-finished-task.md) fails its task, with a message that names
the remedy.

**Test.** `tests/reproductions/tasks/inline_python_filter_publishes_truncated_result.py`.
