# Parsl's file staging raised `AttributeError`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** An app with an `http:` input could not be submitted to a `NodeleaseExecutor`.
- **Cause:** The executor lacked `working_dir`.
- **Fix:** That is the option `working_directory`. Without it, Parsl refuses `zip:` files, as on its own executors.
- **Tests:** `tests/reproductions/clients/parsl_file_staging_raises.py`.
