# A faulty node fails tasks that have no retries (open)

- **Found by** a review of the weakened promises.
- **Symptom.** The tasks whose failures reveal a faulty node stay `failed`, although the pilot blames the node 5 s later.
- **Cause.** A failure is final when it is logged, and clients and dependents may have seen it.
- **Why it stays.** A fix must withhold each failure until its node is judged. That needs a success elsewhere, which can take as long as a task,
  so it would delay ordinary failures, and needs a stored state that survives a failover. It was not built.
- **Test.** `test_broken_node_fails_no_task_without_retries` in `tests/pilot/test_node_faults.py`, which is expected to fail.
