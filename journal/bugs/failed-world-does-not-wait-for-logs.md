# A failed MPI world did not wait for its logs

**Found by.** `test_failed_rank_ends_the_world_and_is_named_first`, which failed in two of three runs on an overloaded machine.

**Symptom.** Directly after the run's end, no log had its rank's line. With a paused `output_directory`, the logs have the note
that their copy is in progress, and are whole later. 194 runs without that pause, 51 of them starved of CPU, did not show it.

**Cause.** The scheduler revokes the nodes of a failed world, and [a revoke does not wait](slow-log-is-reported-incomplete.md).

**Fix.** A revoked node still proves itself clean at once, but it syncs the log of a killed rank too, and reports that sync in
`NodeReport.revoked_logs`, also under its next Grant. The ledger ends the run as before. Clients see it as `running` until the
syncs have ended, and their results replace the note. Keeping the run open in the ledger was ruled out, because a leader of
0.4.0 would never conclude a running run without an open rank.

**Cost.** One optional field in reports, and one sync for each stopped rank. While `output_directory` hangs, the failure shows
10 s later, except in the events and the counts of `status`. After a change of leader in that time, the note stays.

**Tests.** `tests/reproductions/scheduler/failed_world_does_not_wait_for_logs.py`,
`test_failed_run_waits_for_a_log_without_holding_its_node` in `tests/scheduler/test_supervision.py`, and
`test_result_of_a_revoked_log_is_reported_under_the_next_grant` in `tests/agent/test_fence.py`. The test that found it reads
the logs directly after the run's end again.
