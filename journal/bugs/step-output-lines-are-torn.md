# The lines of a step's ranks were cut and joined

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** Of 2,000,000 short lines from `job exec --all`, 65 were missing, and 65 appeared that no rank wrote.

**Cause.** The client compared its whole buffer with the limit of a line, and not only the last line.

**Fix.** `LineBuffer` applies the limit to the unterminated line. With several ranks, a rank's unterminated last line
gets a newline, because another rank's line would otherwise continue it.

**Cost.** That newline is a byte that the rank did not write.

**Tests.** `tests/reproductions/scheduler/step_output_lines_are_torn.py`, and the tests of `LineBuffer` in
`tests/launch/test_world.py`.
