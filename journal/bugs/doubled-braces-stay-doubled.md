# Doubled braces stay doubled

**Found by.** An independent test of everyday use.

**Symptom.** `^[0-9]{{4}}$` reached the program with both braces, and the task succeeded with a wrong count.

**Cause.** The escape applied only to text that looked like a column, and not at all with `--each-line`.

**Fix.** `{{text}}` is always `{text}`. The cost: a Go template such as `{{.Id}}` now needs a third pair of braces.

**Tests.** `tests/reproductions/usage/doubled_braces_stay_doubled.py`. `tests/client/test_task_template.py`.
