# A script that logged through `exec > >(tee LOG)` lost its output

**Found by.** An independent test of everyday use.

**Symptom.** 19 of 20 successful tasks had no output and no log file, and none was reported as incomplete.

**Cause.** The init killed the process group as soon as the main process had exited, and a shell does not wait for a
process substitution. The step server did the same.

**Fix.** Both first let each orphan finish whose standard input is a pipe (`launch/output_filters.py`). Other orphans
are killed at once, because they may keep that pipe open. An orphan that has only just been forked, or is exiting, is
examined again. A filter that is killed after 10 s, or by a cancellation or a handoff, makes the output count as
incomplete.

**Cost.** A leftover that reads a pipe and ignores its end delays the result by 10 s, or a rank's failure by 0.5 s. It
never delays a handoff beyond the grace.

**Tests.** `tests/reproductions/usage/output_filter_killed_at_exit.py`, `tests/agent/test_output_filters.py`, and
`test_filter_of_a_step_finishes_and_a_reader_of_its_input_is_killed` in `tests/launch/test_steps.py`.
