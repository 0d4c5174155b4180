# `#!/usr/bin/env -S missing` passed the program check

**Found by** a reader of the code.

**Cause.** The check skipped every argument of `env` that starts with a dash.

**Fix.** It looks up the first word after `-S`, if that is a plain name. Options, assignments and quotes still pass unchecked. There is no cost.

**Test.** `test_script_without_its_interpreter_is_rejected` in `tests/cli/test_runs.py`.
