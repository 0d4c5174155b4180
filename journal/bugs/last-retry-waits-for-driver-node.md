# A last retry waited forever for the node of the task that had submitted it

- **Found by** an independent test of the core.
- **Symptom.** A driver filled one of two nodes. Its subtask failed once on the other, and never started again.
- **Cause.** One failure on a node lifted the limit of a last attempt's wait for another node.
- **Fix.** It waits 300 s, unless the node has failed three times in a row.
- **Cost.** While all other nodes are busy for that long, a broken node can fail two tasks for good.
- **Open.** After three failures in a row the wait has no limit. With one, a broken node beside long tasks would fail the whole queue.
- **Test.** `test_last_retry_does_not_wait_forever_for_a_busy_node` in `tests/pilot/test_node_faults.py`, whose last case is expected to fail.
