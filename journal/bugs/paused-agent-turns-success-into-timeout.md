# A paused agent turned a success into a timeout

- **Found by:** An independent test of the scheduler.
- **Symptom:** A `--once` command exited with 0 while its agent was paused across the walltime, and was `timed_out`.
- **Cause:** The step server lived until the kernel timer, so the ranks' outcome was never passed on. The agent also reported the walltime before it had the init's answer.
- **Fix:** At the end of a containment the ranks' own exits count. The walltime is reported only once the containment is empty, or after 2 s.
- **Cost:** A timeout is reported after the kill, and not before it. With processes that are slow to die, that is up to 2 s and one heartbeat later.
- **Tests:** `tests/reproductions/scheduler/paused_agent_turns_success_into_timeout.py`, `tests/agent/test_fence.py`.
