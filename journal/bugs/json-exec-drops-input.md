# `--json` discarded a step's input

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** `--json job exec ID -- wc -c` counted 0 of 6 bytes, and reported success.

**Cause.** That branch started the step with empty input. It did not pass on signals either.

**Fix.** Both forms call `run_in_foreground`, and differ only in where the output goes.

**Tests.** `tests/reproductions/scheduler/json_exec_drops_input.py`.
