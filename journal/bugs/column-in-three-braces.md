# A column in three braces is not replaced

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** With `--each-row`, `{{{a}}}` became the literal `{{a}}`, where Python's `format` gives the value in braces.

**Cause.** The inner `{{a}}` is an escape.

**Fix.** It is rejected if `a` is a column. Replacing it would silently change a command that means the literal text,
such as a `sed` script for a template.

**Cost.** Such a command needs a task file.

**Test.** `test_column_in_three_braces_is_refused` in `tests/client/test_ambiguous_values.py`.
