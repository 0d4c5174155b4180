# `logs` printed nothing after a restart that got no nodes

**Found by.** An independent test of everyday use.

**Symptom.** `urgent logs --all` was empty, and only `--restart 0` found the output.

**Cause.** The command and the API read the logs of `restart_count`, which counts a restart that has not started.

**Fix.** Both default to the latest restart that has had ranks.

**Tests.** `tests/reproductions/usage/logs_are_empty_after_refused_restart.py`.
