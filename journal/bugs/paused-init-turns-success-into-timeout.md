# A paused init turned a success into a timeout

- **Found by:** An independent test of the core.
- **Symptom:** Agent, keeper and init were paused across the walltime. The command exited with 0 in time, and was `timed_out`.
- **Cause:** The kernel timer killed the init before it had stored the exit, and the agent took a missing exit for a timeout.
- **Fix:** One second before the kernel timer, the init collects the exits and says so (`CheckExits`). Without that message, an agent that is itself over a second late reports a lost containment, so the rank is `lost`. Calling every missing exit a loss was rejected: a real timeout would then restart whenever the agent alone is paused, or the init is 0.1 s late.
- **Cost:** One local message for each command and extension. The exit code stays unknown, and a real timeout during such a pause is `lost` too, which `--restarts` repeats. If the pause begins only in the last second, or the agent resumes within a second after it, the rank is still `timed_out`.
- **Tests:** `tests/reproductions/faults/paused_init_turns_success_into_timeout.py`, `tests/agent/test_walltime_pause.py`.
