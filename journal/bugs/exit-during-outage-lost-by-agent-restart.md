# An exit during an outage was lost by a later restart of the agent

- **Found by:** An independent test of the scheduler. The shorter window, in which the agent and the leader both die just after the exit, was a known limit.
- **Symptom:** A rank exited with 0 while no scheduler ran. After an orderly restart of its agent it was `lost`, and ran again.
- **Cause:** The exit code was only in the agent's memory until a leader had committed it.
- **Fix:** [The spool of ranks](agent-restart-repeats-finished-job.md).
- **Not done:** A node that stays silent until its rank is declared lost still loses the exit code. The run's result is final by then, and the manual promises that timeout.
- **Cost:** See there.
- **Tests:** `tests/reproductions/scheduler/exit_during_outage_lost_by_agent_restart.py`.
