# A restored task failed on its own result

- **Found by** an independent test of recent fixes.
- **Symptom.** After the user had deleted `DIR/.attempts-PILOT`, a task that a restore repeated failed.
- **Cause.** Since [an earlier fix](restore-replaces-result-of-other-pilot.md), only a file in that directory showed that a result was the queue's own.
- **Fix.** An extended attribute of the attempt's directory names its queue, and survives the publication. That also covers a `DIR` that another pilot has used.
- **Cost.** One more system call for each attempt. Without extended attributes, as on NFSv3, the task still fails with a clear reason. The earlier fix stays, because it prevents the silent replacement of another pilot's result.
- **Tests.** `tests/reproductions/operations/restore_fails_task_after_staging_deletion.py`, `tests/agent/test_attempt_directory.py`.
