# Numbers with a comma are misread

**Found by.** An independent test of everyday use.

**Symptom.** `--array 1-1,500` had 2 tasks, and awk read the CSV value `12,4` as 12.

**Cause.** Only a group that starts with 0 counted as a thousands separator, and a CSV value got at most a warning.

**Fix.** Both are refused, and the error gives the unambiguous spelling. Converting the value was rejected, because
`0,1` may be a list of GPUs. The cost: the list `99,100` needs a space after its comma, and a CSV value such as `0,1`
needs a JSON task file. `100,200` stays a list and `(111)` stays text, because task ids and Miller indices are written
so. The test that expected the warning now expects the refusal.

**Tests.** `tests/reproductions/usage/localized_numbers_are_misread.py`. `tests/client/test_ambiguous_values.py` and
`test_task_template.py`.
