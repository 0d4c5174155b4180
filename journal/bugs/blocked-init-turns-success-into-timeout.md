# A blocked init turned a success into a timeout

- **Found by** an independent test of the core, with a traced init, and on an overloaded machine without any injected fault.
- **Cause.** The [earlier fix](paused-init-turns-success-into-timeout.md) doubted a timeout only if the agent was late too.
- **Fix.** Only the init proves a timeout. Without its answer to `CheckExits` or its outcome, the rank is `lost`, also if the
  blocked init takes long to die.
- **Cost.** The exit code stays unknown. A real timeout whose init does not run for the whole last second is `lost` too, which
  `--restarts` repeats. After a stall that begins in the last second, the rank is still `timed_out`.
- **Tests.** `tests/reproductions/faults/blocked_init_turns_success_into_timeout.py`, `tests/agent/test_walltime_pause.py`.
