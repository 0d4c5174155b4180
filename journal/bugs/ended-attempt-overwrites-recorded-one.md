# Ended attempt overwrites recorded one

**Found by:** An independent test of the clients and connectors.

**Symptom:** An ended attempt of an `Executor` call runs on in a daemon thread, and overwrites the output of the
recorded one.

**Cause:** The worker ignored daemon threads when it decided whether to exit.

**Fix:** It exits if any Python thread remains.

**Cost:** A library that keeps a daemon thread causes a new worker for each call.

**Tests:** `tests/reproductions/clients/ended_attempt_overwrites_recorded_one.py`, `tests/functions/test_call_state.py`.
