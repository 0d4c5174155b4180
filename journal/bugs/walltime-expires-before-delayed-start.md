# A walltime expires before a delayed start (open)

- **Found by** an independent test of the core, which paused an init for 6 s with a walltime of 4 s.
- **Cause.** The walltime counts from the Grant until the init reports the start, so the agent ends the grant first.
- **Fix.** The agent [resumes a stopped init](finished-task-repeated-in-init-pause.md) 1.5 s before the walltime ends. The command then starts, and gets its whole walltime.
- **Open.** A start that hangs, or an init without a core. The agent would have to postpone the kernel timer without knowing whether the command runs.
- **Tests.** `tests/agent/test_starvation.py`, and `test_delayed_command_gets_its_walltime` in `tests/agent/test_walltime_pause.py`, marked xfail.
