# A restored task failed on its own read-only result

- **Found by** an independent test of the operator's tools.
- **Symptom.** Each attempt was `not_started` with "Permission denied".
- **Cause.** The rename of a directory to another parent needs write permission on it.
- **Fix.** The agent uses the publisher's `move_directory`, which handles that.
- **Tests.** `tests/reproductions/operations/restore_fails_task_with_read_only_result.py`, `tests/agent/test_attempt_directory.py`.
