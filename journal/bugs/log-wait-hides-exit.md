# The longer wait for a rank's log hid its exit

**Found by.** An independent test of the node's recent fixes.

**Symptom.** While `output_directory` hung, an agent's restart made a rank that had succeeded `lost`, a finished run kept its
node 9 s beyond its walltime, and a cancel 4 s after exit code 0 gave `cancelled`.

**Cause.** [An earlier fix](slow-log-is-reported-incomplete.md) raised the wait from 2 to 10 s. The leader knew nothing of the
exit meanwhile, and a restarted agent waited before it registered, which exceeded `node_timeout_s`.

**Fix.** The wait lasts 10 s only while the grant does. A restarted agent, and a grant that has ended, wait 2 s, as in 0.4.0.
After 2 s, reports carry `pending_exit`, which the leader applies before a cancel. Changing `cancelled` to `succeeded` on the
later report was rejected, because a final state must not change.

**Cost.** `NodeReport` has a new optional field. After a restart or at the walltime, a sync of over 2 s is reported as
incomplete. A cancel within 2 s of the exit, or before a new leader has the report, still gives `cancelled`. With `is_once`,
the answer to the cancel says `running`, and the run succeeds when its other nodes are empty.

**Test.** `test_slow_log_gives_a_pending_exit_until_the_walltime` in `tests/agent/test_fence.py`,
`test_cancel_keeps_the_result_of_a_run_that_waits_for_its_logs` in `tests/scheduler/test_supervision.py`, and in
`tests/reproductions/runs`: `agent_restart_with_hung_log_loses_rank.py`, `hung_log_keeps_nodes_after_walltime.py` and
`release_with_hung_log_hides_success.py`.
