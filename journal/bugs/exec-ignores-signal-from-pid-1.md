# `job exec` ignored a signal from process 1, and `exec` died of `--signal XCPU`

**Found by.** An independent test of the scheduler and its runs.

**Symptom.** SIGTERM from a container's init had no effect. A notice with a signal other than HUP, INT, TERM, USR1 or
USR2 ended `nodelease exec`, and with it the step.

**Cause.** Every sender with pid 1 was taken for the run's init, and only those five signals were handled.

**Fix.** A signal from process 1 is held back only on a node of the step's own run. Every signal that would end the
client is passed on, except those of its own faults and failed writes.

**Tests.** `tests/reproductions/scheduler/exec_ignores_signal_from_pid_1.py`, and
`test_notice_with_an_uncommon_signal_reaches_a_step_and_spares_its_client` in `tests/launch/test_steps.py`.
