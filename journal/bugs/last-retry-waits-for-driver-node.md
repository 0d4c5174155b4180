# A last retry waited forever for the node of the task that had submitted it

- **Found by** an independent test of the core.
- **Symptom.** A driver filled one of two nodes. Its subtask failed once on the other, and never started again.
- **Cause.** One failure on a node lifted the limit of a last attempt's wait for another node.
- **Fix.** It waits 300 s, unless the node has failed three times in a row.
- **Cost.** While all other nodes are busy for that long, a broken node can fail two tasks for good.
- **Second fix.** After three failures in a row the wait had no limit, because a broken node beside long tasks would otherwise fail the whole
  queue. Without a success anywhere, nothing tells that node from bad input. So it starts one last attempt at a time, at intervals that double from
  300 s to an hour: it can fail 15 tasks in 12 hours, and one success there releases all the others.
- **Test.** `test_last_retry_does_not_wait_forever_for_a_busy_node` in `tests/pilot/test_node_faults.py`, and the next test there.
