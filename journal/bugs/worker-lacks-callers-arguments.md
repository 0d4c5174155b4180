# A worker lacked its caller's `sys.argv`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A module that parses options at its import computed with their defaults.
- **Cause:** The executor passed only `sys.path`.
- **Fix:** It passes `sys.argv` in a variable, or above 16 KiB in one payload file.
- **Cost:** Each batch of calls stores the arguments.
- **Tests:** `tests/reproductions/clients/worker_lacks_callers_arguments.py`, `tests/functions/test_call_state.py`.
