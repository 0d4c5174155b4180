# A filter below a subshell is killed

**Found by.** An independent test of the fixes to tasks.

**Symptom.** With `sort < p && echo done &`, a task succeeded with 0 of 100,000 lines, and no loss was reported.

**Cause.** Only the orphan was examined, which was the subshell.

**Fix.** An orphan is also a filter if a descendant reads a named pipe, or a pipe on its standard input that no process
below the orphan writes. The second condition keeps `(tail -f log | grep x) &` from delaying the task.

**Cost.** A daemon with a descendant that reads a named pipe delays the attempt's end by 10 s, and one that keeps
starting processes by 0.5 s.

**Tests.** `tests/reproductions/usage/filter_in_subshell_killed_at_exit.py`, `tests/agent/test_output_filters.py`.
