# A preempted job succeeds without its step

**Found by.** An independent test of the clients, and one that checked a record of their requests.

**Symptom.** With the first node's agent paused for 1 s, a preempted script or `--once` job succeeded with half of its work, and its
dependent ran.

**Cause.** The first node's exit before its own signal counted as a result. But the step's node had had the signal, and had passed the
step's exit code on.

**Fix.** All nodes' states count, so such a job on several nodes always starts again. The cost: one that really ended while the preemption
was on its way is repeated.

**Test.** `test_exit_on_the_first_node_is_no_result_if_the_steps_were_signalled` in `tests/scheduler/test_preemptible_jobs.py`.
