# A filter is killed at its third pipeline

**Found by.** An independent test of recent fixes.

**Symptom.** A subshell ran `cat fifo | sort` and then two pipelines with `gzip`. The task succeeded with an empty file.

**Cause.** Any three pipelines in sequence counted as a loop, if `cat` had exited before the first check.

**Fix.** Only pipelines count that share a reader's command line with the first one.

**Cost.** A loop whose readers all change their arguments in each iteration can count as a filter for the whole 10 s.

**Second fix.** A subshell that ran its first reader three times still looked like a loop, and was killed at once. It now gets
the 10 s too, and a task's `reason` names it if it is then killed. That kill changes no result, because tasks with a monitoring
loop would otherwise fail. Such a loop can now delay the end of its command by 10 s instead of two iterations.

**Open.** Beside a filter, whose pipe it may hold open, a loop is still killed at once. The script needs `wait`.

**Tests.** `tests/reproductions/tasks/filter_killed_at_third_pipeline.py`, `tests/agent/test_output_filters.py`.
