# Text printed through C's `stdout` was lost, or was in another task's log

**Found by.** An independent test of the clients.

**Symptom.** Of 30 calls that used `printf`, 29 had an empty log, and one had the lines of 20 calls.

**Cause.** The worker flushed only Python's streams before it redirected the descriptors.

**Fix.** It also flushes C's `stdout` and `stderr`.

**Cost.** Four calls of `fflush` for each call.

**Tests.** `tests/reproductions/clients/printed_text_of_c_code_is_lost.py`, `tests/functions/test_c_output.py`.
