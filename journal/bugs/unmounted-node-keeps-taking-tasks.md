# A node without the result mount is never reported

**Found by.** An independent test of the core.

**Symptom.** Its tasks exited with 0, and failed 2 minutes later: 157 of 700.

**Cause.** `NodeHealth` got a success when the outcome arrived, and never heard of the rename.

**Fix.** The first rename decides: a missing result is a failure on its node. In the script, 6 tasks run there before
the node is reported.

**Cost.** Without `retries`, those tasks fail. An agent of 0.4.0 is not judged this way.

**Tests.** `tests/reproductions/tasks/unmounted_node_keeps_taking_tasks.py`.
