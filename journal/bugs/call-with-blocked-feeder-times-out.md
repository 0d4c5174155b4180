# A call with a blocked daemon thread timed out

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The thread was writing to a child's full input, and the call raised `TimeoutError` 30 s after its return.
- **Cause:** The flush of `call-loses-rows-in-pipe-buffer.md` waited for that thread.
- **Fix:** If a daemon thread exists, the worker waits 2 s for a pipe and ignores the timeout.
- **Cost:** Open: it also drops rows that the call itself has buffered for such a pipe.
- **Tests:** `tests/reproductions/clients/call_with_blocked_feeder_times_out.py`, `tests/functions/test_open_files.py`.
