# Tasks with a time limit whose starts hang on one file system make the pilot withhold every other task from the node

**Found by.** An independent test of the node.

**Symptom.** It waits for about as long as the file system has hung, up to 30 s.

**Cause.** A start that times out has a `node_error` (src/nodelease/agent/supervisor/attempt.py), which the pilot counts against all starts on the
node (pilot/dispatch/node_health.py), and not against that program or directory.

**Open.** No fix has been tried. `tests/reproductions/supervisor/hung_starts_with_time_limit_delay_other_tasks.py` has the steps, and is expected to
fail.
