# A walltime expires before a delayed start (open)

- **Found by** an independent test of the core, which paused an init for 6 s with a walltime of 4 s.
- **Cause.** The walltime counts from the Grant until the init reports the start, so the agent ends the grant first.
- **Fix.** None was tried. The agent would have to postpone the kernel timer without knowing whether the command runs.
- **Test.** `test_delayed_command_gets_its_walltime` in `tests/agent/test_walltime_pause.py`, marked xfail.
