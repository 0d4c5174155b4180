# A restarted pilot forgot an unpublished result

- **Found by** an independent test of tasks. After a restart without the mount, the dependent started and `DIR/1` never appeared.
- **Cause:** a missing staging directory counted as empty.
- **Fix and cost:** the log names each pending result; see [success-precedes-publication.md](success-precedes-publication.md).
- **Tests:** `tasks/restart_forgets_unpublished_result.py`, `tests/pilot/test_staged_tasks.py`.
