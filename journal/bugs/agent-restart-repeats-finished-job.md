# A finished rank was lost with its agent

- **Found by:** An independent test with paused and killed processes.
- **Symptom:** A command exited with 0 while its agent was paused. The agent was restarted, the rank was `lost`, and the job ran again.
- **Cause:** Only tasks' outcomes were spooled, and the leader ended the ownership of a restarted agent before it read the report.
- **Fix:** The init spools each rank's exit over a placeholder that the agent has written. A new agent syncs the log, and reports the exit with its epoch until its next containment opens. The leader reads it first.
- **Cost:** Two more opens for each grant of a run, one write for each rank at its start and end, and a new field in reports and in a run's record. If the agent dies before it has heard that an MPI rank omitted `MPI_Finalize`, only the exit codes count.
- **Tests:** `tests/reproductions/faults/agent_restart_repeats_finished_job.py`, `tests/agent/test_rank_exits.py`, `tests/scheduler/test_supervision.py`.
