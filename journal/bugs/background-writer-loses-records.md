# A call's background writer lost its records

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A call succeeded with 41 of 20,000 records of a `QueueListener` written.
- **Cause:** The fix that ends a worker with threads omitted the `atexit` handlers.
- **Fix:** `finish_threads` runs them.
- **Tests:** `tests/reproductions/clients/background_writer_loses_records.py`.
