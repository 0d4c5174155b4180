# A notice killed the ranks of `mpirun`

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** At `--signal USR1`, `mpirun` exited with 205, and none of 4 ranks completed its checkpoint.

**Cause.** The signal ended the shell of `nodelease-rsh`, and the step server then killed that shell's process group
with Open MPI's daemon.

**Fix.** The shell has a trap, by which a signal ends it only if the signal has also ended its command.

**Cost.** A remote shell that runs only built-in commands ignores such a signal. SIGKILL and the end of `nodelease-rsh`
still end it.

**Tests.** `tests/reproductions/scheduler/notice_kills_mpirun_ranks.py`, and
`test_signal_ends_a_remote_shell_whose_command_it_has_ended` in `tests/launch/test_steps.py` for the opposite case.
