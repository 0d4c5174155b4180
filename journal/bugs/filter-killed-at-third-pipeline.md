# A filter is killed at its third pipeline

**Found by.** An independent test of recent fixes.

**Symptom.** A subshell ran `cat fifo | sort` and then two pipelines with `gzip`. The task succeeded with an empty file.

**Cause.** Any three pipelines in sequence counted as a loop, if `cat` had exited before the first check.

**Fix.** Only pipelines count that share a reader's command line with the first one.

**Cost.** A loop whose readers all change their arguments in each iteration can count as a filter for the whole 10 s.

**Open.** A subshell that runs its first reader three times looks like a loop, and is killed without a report. Without that
rule, tasks with a monitoring loop would fail, which succeed in 0.4.0. The script needs `wait`.

**Tests.** `tests/reproductions/tasks/filter_killed_at_third_pipeline.py`, `tests/agent/test_output_filters.py`.
