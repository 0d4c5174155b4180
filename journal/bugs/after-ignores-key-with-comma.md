# `--after a,b` ignores the key `a,b`

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** With the keys `a`, `b` and `a,b`, the task depended on the first two.

**Cause.** The text was split before any key was looked up.

**Fix.** A list that is also a key is rejected, as a number is. The submission's own key is exempt, so that it can be
repeated.

**Cost.** One more request if `--after` has a comma.

**Test.** `test_after_rejects_a_list_that_is_also_a_key` in `tests/cli/test_task_keys.py`.
