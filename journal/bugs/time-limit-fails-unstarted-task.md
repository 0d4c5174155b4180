# A task that had not started failed at its time limit

- **Found by:** An independent test of the core.
- **Symptom:** With its init paused for 6 s, a task of 1 ms with a limit of 4 s failed for good, and its dependent was cancelled.
- **Cause:** The limit counted from the arrival of the launch at the agent.
- **Fix:** The init counts it from the exec, and it alone decides. The agent's timer only resumes a stopped init. A start that blocks for the whole limit is an error of the node, which uses no retry.
- **Cost:** A task whose start always hangs fails after 20 attempts, not after one. A timed-out attempt whose init dies before it has stored the outcome runs again. A suspension between the agent's timer and the init's counts toward the limit.
- **Tests:** `tests/reproductions/faults/time_limit_fails_unstarted_task.py`, `tests/agent/test_starts.py`.
