# A reopened `/dev/stderr` worked only in a worker's first call

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Later logs had a `BrokenPipeError` in place of the line.
- **Cause:** The worker redirected only the descriptors 1 and 2.
- **Fix:** It also redirects and flushes each other descriptor of the previous attempt's log.
- **Tests:** `tests/reproductions/clients/reopened_stderr_loses_later_logs.py`, `tests/functions/test_open_files.py`.
