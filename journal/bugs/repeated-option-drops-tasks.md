# A repeated `--file` dropped tasks

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `task submit --file A --file B` exited with 0, and ran only B.
- **Cause:** Typer keeps the last value.
- **Fix:** A repeated `--file`, `--each-line`, `--each-row` or `--array` is refused.
- **Tests:** `tests/reproductions/clients/repeated_option_drops_tasks.py`, `tests/client/test_task_values.py`.
