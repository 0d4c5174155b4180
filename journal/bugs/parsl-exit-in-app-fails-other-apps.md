# An app that called `sys.exit` failed every other app

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** They raised `BrokenExecutor`, and the exiting app never finished.
- **Cause:** Parsl's callback raised the app's `SystemExit` in the thread that receives results.
- **Fix:** The executor logs whatever a callback raises, and such an app fails with Parsl's `AppException`.
- **Tests:** `tests/reproductions/clients/parsl_exit_in_app_fails_other_apps.py`, `tests/functions/test_call_state.py`.
