# A task's log shrank to 4 KiB during the sync of its result directory

**Found by.** An independent test of tasks.

**Symptom.** `task logs` returned 100,000 bytes, and then 4,096 for as long as the sync took.

**Cause.** The saver forgot a copied stream, so the agent answered from the inline prefix.

**Fix.** The saver serves the copy until the outcome is saved.

**Tests.** `tests/reproductions/tasks/logs_shrink_during_result_sync.py`, `tests/agent/test_saved_output.py`.
