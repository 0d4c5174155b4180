# A later job took the nodes of a run that was about to restart

- **Found by** an independent test of the scheduler: the restart was planned an hour later.
- **Cause.** The run's nodes were freed at once, but it became a demand only when its last rank was proven ended. An urgent
  request with `--restarts` lost its nodes to the queue in the same way.
- **Fix.** The plan of the queue books a failed run that has restarts left before all waiting entries, and offers none of its nodes.
- **Cost.** Those nodes idle until the last rank has stopped, also if the run then fails without a restart.
- **Tests.** `tests/reproductions/scheduler/restarting_job_loses_nodes_to_queue.py`, `tests/scheduler/test_queue_order.py`.
