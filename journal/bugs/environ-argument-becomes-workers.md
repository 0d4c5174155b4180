# `os.environ` as an argument became the worker's

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The call silently lacked the variables that it does not inherit.
- **Cause:** The fix of `imported-environ-is-callers-copy.md` pickled it by reference everywhere.
- **Fix:** Only a function's globals refer to the worker's.
- **Tests:** `tests/reproductions/clients/environ_argument_becomes_workers.py`.
