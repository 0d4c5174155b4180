# A line's `after` drops `--after`

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** A task of a file that had its own `after` did not depend on the tasks in `--after`.

**Cause.** A line's field replaced the default.

**Fix.** The two lists are joined.

**Cost.** A line cannot opt out of `--after`. Such a submission has other content than under release 0.4.0, so its key
does not match one from before the upgrade.

**Test.** `test_line_adds_its_dependencies_to_those_of_the_submission` in `tests/client/test_ambiguous_values.py`.
