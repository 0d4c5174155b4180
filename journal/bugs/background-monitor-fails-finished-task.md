# A monitor in the background fails a finished task

**Found by.** An independent test of recent fixes.

**Symptom.** A task that left `python - >log <<EOF &` or `while read ...; done < <(tail -f log) >file &` had exit code 74.

**Cause.** Each reader of a pipe that outlasted the 10 s with a file open for writing counted as an unfinished filter.

**Fix.** A process does not count if its own descendants feed its pipes. Exempting `python -` too
[published a truncated result](inline-python-filter-publishes-truncated-result.md), and was undone.

**Cost.** Such a task still ends 10 s late, with a note on its output.

**Open.** Another daemon whose input is a pipe, such as `echo commands | sh >log &` or `python -`, looks like a slow
`sort`, and fails its task.

**Tests.** `tests/reproductions/usage/background_monitor_fails_finished_task.py`, `tests/agent/test_output_filters.py`.
