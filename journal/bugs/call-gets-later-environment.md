# Call gets later environment

**Found by:** An independent test of the clients and connectors.

**Symptom:** A call of an `Executor` runs with the environment that its caller has some time after `submit`.

**Cause:** The sending thread captured the environment and the umask, once for a batch.

**Fix:** `submit` captures them, and a batch ends where they change.

**Cost:** One capture for each call, not measured.

**Tests:** `tests/reproductions/clients/call_gets_later_environment.py`, `tests/functions/test_call_state.py`.
