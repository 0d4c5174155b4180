# An empty array is one task

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** A line with `"array": []` became one task without an index.

**Cause.** In `TaskSpec`, no range means no array.

**Fix.** The reader of task files rejects it. In Python and over HTTP, the empty list is the field's default, and stays
valid.

**Cost.** A generator of task files must omit the field, or write `null`, for a single task.

**Test.** `test_empty_array_is_refused` in `tests/client/test_ambiguous_values.py`.
