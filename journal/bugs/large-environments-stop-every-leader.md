# Large environments stop every leader

**Found by.** An independent test of the leader.

**Symptom.** With 120 pending requests of 99,000 variables each, every new leader lost its term before its first step. One batch of
forbidden requests with such environments deposed each leader in turn.

**Cause.** All limits counted compressed bytes, and splitting one such environment takes 50 to 100 ms. A new leader did that for each pending request
to read three variables. An urgent request with a small body bypassed admission, and admission charged nothing for a call that suspends, such as a dry run.

**Fix.**

- The program check looks its variables up in the decompressed bytes, and the quota of open requests counts those bytes.
- A request's validation is estimated from its decompressed bytes and its values, and charged to its user before it runs. Beyond a quarter of the
  leader's time, after a burst of 0.1 s, that user's requests wait for admission like other calls. Retries and rejected requests count too.
- The estimate is part of the request's weight in the intake, so that a backlog of them does not enter in one step.

A user can now have about 1,600 open requests with 50 KiB of environment each, where the compressed size allowed several times that.

Measuring the CPU time instead would charge the validation only after it has run, and a backlog validates many requests in one step. A limit on the
number of variables would have refused what earlier releases accept.

**Tests.** `test_requests_with_many_variables_are_paced_and_those_of_other_users_are_not` in `tests/api/test_admission.py`,
`test_urgent_requests_are_charged_for_their_decompressed_variables` in `tests/scheduler/test_command_quota.py`, and
`test_few_requests_with_costly_commands_enter_in_one_step` in `tests/scheduler/test_urgent_intake.py`.
The lookup has `test_new_leader_finds_the_search_path_without_splitting_the_environment` in `tests/scheduler/test_program_check.py`.

**Open.** A request for 3,600 nodes with 500 KiB of environment ended the leader's term on separate machines, and one with 200 KiB did not. The table
sends 16 MiB in each step without back-pressure, so 1.8 GB probably compete with the commits. That cause is not measured. A window of unacknowledged bytes would bound it, but slow agents
would then delay the other ranks' starts, so it needs a measurement at that size. `test_large_launch_waits_for_the_network` in `tests/scheduler/test_agent_table.py` is expected to fail.
