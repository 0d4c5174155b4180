# A preempting task with a missing directory killed one victim repeatedly

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Each of the task's six attempts requeued a running task.
- **Cause:** The victim started again during the task's restart delay.
- **Fix:** Once the task has failed on every node that fits, it keeps its claim during that delay.
- **Rejected:** Ending its right to preempt would leave it waiting after a directory has appeared.
- **Cost:** Those slots idle until the task starts or fails, for at most 60 s after each attempt. It still kills once on each node
  that it tries.
- **Tests:** `test_task_with_a_missing_directory_kills_each_victim_once`.
