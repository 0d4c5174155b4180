# The lines of a node's ranks were spliced in their log

**Found by.** An independent test of everyday use.

**Symptom.** With `--ranks-per-node 2`, 7 of 40,000 lines were missing, and the log had numbers that no rank printed.

**Cause.** The init appended each read of each rank's pipe to the shared log.

**Fix.** With several ranks on a node, it appends only whole lines, and ends a rank's unterminated last line with a
newline.

**Cost.** An unterminated line of such a rank appears only when it is complete, exceeds 64 KiB, or the rank ends. It is
lost if the init is killed before that.

**Tests.** `tests/reproductions/usage/ranks_of_a_node_garble_lines.py`, and
`test_last_lines_of_ranks_that_share_a_log_stay_apart` in `tests/launch/test_steps.py`.
