# An exception whose length is 0 is replaced

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** The future of a call that raised one had `TaskFailedError`.

**Cause.** The executor tested the exception's truth value.

**Fix.** It compares with None. `Future.result` has the same mistake and would return None, so the executor's futures
override it.

**Cost.** None.

**Test.** `test_exception_with_zero_length_is_raised` in `tests/functions/test_call_state.py`.
