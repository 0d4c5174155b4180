# A worker stayed in the former target of its working directory

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a link had changed, calls read the old directory's files.
- **Cause:** The worker returned to the `os.getcwd()` of its start before each call.
- **Fix:** The executor passes the unresolved path. `PWD` would not do, because `environment` can override it.
- **Tests:** `tests/reproductions/clients/worker_keeps_former_link_target.py`, `tests/functions/test_call_state.py`.
