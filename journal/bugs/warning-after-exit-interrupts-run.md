# A run that had exited before its warning was interrupted

**Found by.** An independent test of everyday use.

**Symptom.** A `--once` script left a step in the background and exited with 0 five seconds before its warning. The job was
`interrupted`.

**Cause.** The run stays open while the step's client is awaited. Each node sends the warning by its own clock, and it reached the
step's ranks.

**Fix.** A node reports `has_only_leftovers` when its main processes have exited. Once all have, the leader sends the grant again
with a `notice_s` of 0, which cancels the warning.

**Cost.** One field of the report, and one commit for a run that has a notice period and leftover processes. An exit within a
round trip of the warning, or while no scheduler leads, still ends as `interrupted`, which is true: the steps have had the signal.
So does one under agents or a scheduler of an earlier release.

**What failed.** Two simpler designs were rejected. Ignoring an interruption after the exit would let the warning kill a step that
was about to finish, under a success. Deciding on each node is wrong too: a node whose ranks have exited can run a step for
another node's rank.

**Tests.** `test_warning_is_cancelled_once_every_main_process_has_exited` in `tests/scheduler/test_interrupted_runs.py`, and
`test_rank_reports_the_exit_of_its_main_process_and_its_warning_is_cancelled` in `tests/agent/test_signal_targets.py`.
