# A program's exit dropped its executor's calls

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `shutdown(wait=False)`, or without `shutdown`, the exit lost calls that `submit` had returned.
- **Cause:** Only daemon threads sent them.
- **Fix:** After `shutdown(wait=False)` the exit waits for the calls, as `concurrent.futures` specifies. Without
  `shutdown` it waits until the queue has them, and logs an error if the pilot is silent for 30 s.
- **Tests:** `tests/functions/test_call_state.py`.
