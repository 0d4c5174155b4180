# A cancellation misses ranks that are already fenced

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** `job cancel` of an array and `urgent release --node` left a lost rank running until its walltime. `job cancel` during the
notice of a preemption sent no signal, and took 40 s.

**Cause.** Only the cancellation of the run's own id fenced a lost rank again, and nothing did that for a rank that was being stopped.

**Fix.** A cancellation fences both kinds again, also for an array's jobs, and a release does so for its lost nodes. That costs one pass
over the kept runs for an array. An agent now sends the signal of a further `Revoke` if it is another one. An older agent only brings the
SIGKILL forward.

**Test.** `test_cancellation_shortens_the_notice_of_a_preemption` in `tests/scheduler/test_preemptible_jobs.py`,
`test_release_of_its_node_kills_a_lost_command` and the next in `tests/scheduler/test_supervision.py`, and
`test_second_revoke_signals_a_command_only_with_another_signal` in `tests/agent/test_kill_times.py`.
