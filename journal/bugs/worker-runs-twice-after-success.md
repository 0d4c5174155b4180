# A node runs a second worker after its first has succeeded

**Found by.** One run of CI, in `test_wait_with_until_success_tells_the_outcome`. 64 further runs of that test passed.

**Symptom.** Two pools of two nodes with `until_success` ran five workers.

**Cause.** The pool counted a success up to 0.1 s after the attempt's end. Meanwhile its node looked vacant, and took the waiting worker of a node
that was not connected yet. That was inferred, because the run left no logs, and then shown on virtual time.

**Fix.** Such a pool is reconciled before the next dispatch whenever a task has succeeded. That costs one pass over its workers.

**Test.** `test_node_gets_no_second_worker_right_after_a_success`.
