# Writer thread killed after success

**Found by:** An independent test of the clients and connectors.

**Symptom:** A call of an `Executor` succeeds, but the file that its non-daemon thread is writing is truncated.

**Cause:** The worker called `os._exit` when it found a non-daemon thread.

**Fix:** After a successful call it first drains thread pools and joins such threads, as the interpreter does.

**Cost:** A non-daemon thread that never ends blocks its call until the time limit.

**Tests:** `tests/reproductions/clients/writer_thread_killed_after_success.py`, `tests/functions/test_call_state.py`.
