# A script that logged through a named pipe lost its output

**Found by.** An independent test of the fix in [output-filter-killed-at-exit.md](output-filter-killed-at-exit.md).

**Symptom.** With `mkfifo p; sort < p & exec > p`, the task succeeded with none of its 100,000 lines, and no loss was
reported.

**Cause.** Only an anonymous pipe made a process a filter.

**Fix.** A process that has a named pipe open for reading is a filter too, on any descriptor. The file's type comes from
`statx` without a call to a file server.

**Cost.** That of the other fix, for such readers too.

**Tests.** `tests/reproductions/usage/named_pipe_filter_killed_at_exit.py`, `tests/agent/test_output_filters.py`.
