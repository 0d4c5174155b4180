# A call read a copy of its caller's variables

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After `from os import environ` in the main script, a call saw neither the executor's `environment` nor
  its task's variables.
- **Cause:** `os.environ` was pickled by value with the function's globals.
- **Fix:** Among a function's globals, it is pickled by reference.
- **Tests:** `tests/reproductions/clients/imported_environ_is_callers_copy.py`.
