# A filter's timeout publishes a truncated result

**Found by.** An independent test of the core.

**Symptom.** A filter needed 13 s after the script's exit. The task succeeded, and its dependent read 1 of 1,000 lines.

**Cause.** The kill after 10 s only marked the captured output as incomplete.

**Fix.** Exit code 0 of a task, a rank or a step becomes 74, with a message, if the killed filter had a regular file open
for writing or the task has a result directory.

**Cost.** A command also fails if it leaves a daemon whose input is a pipe and that has a log file, as in
`echo x | daemon > log &`. Nothing tells that daemon from a slow `sort`, and a wrong result is worse than a failure.

**Not covered.** Without a result directory, a filter that would open its file only later leaves a success with a note.

**Tests.** `tests/reproductions/tasks/filter_timeout_publishes_truncated_result.py`, `tests/agent/test_output_filters.py`,
`tests/launch/test_steps.py`.
