# A paused agent did not enforce a time limit

- **Found by:** An independent test of tasks.
- **Symptom:** `sleep 5` with a limit of 2 s succeeded.
- **Cause:** Only the agent applied the limit.
- **Fix:** The init applies it too. If the init is the one that is stopped, the agent resumes it for the kill.
- **Cost:** None known. If both are stopped and the task exits meanwhile, the time of its exit is unknown, and its exit code counts.
- **Tests:** `tests/reproductions/tasks/time_limit_ignored_during_agent_pause.py`.
