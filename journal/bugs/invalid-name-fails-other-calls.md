# One call's invalid name failed its batch

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Valid calls raised the `InvalidInputError` of a name that was not UTF-8.
- **Cause:** The name was first encoded with the batch.
- **Fix:** `submit_with_options` raises it.
- **Tests:** `tests/reproductions/clients/invalid_name_fails_other_calls.py`, `tests/functions/test_call_state.py`.
