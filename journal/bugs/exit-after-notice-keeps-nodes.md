# An exit after a notice and an extension keeps the nodes

**Found by.** An independent test of the core.

**Symptom.** A command had exited, but its request stayed `running` while a monitor with a signal handler lived.

**Cause.** A notice makes an attempt await each process with a handler, and only a kill ended that wait.

**Fix.** An extension ends it if the main process still runs. If that has exited, the wait continues, because the user
may have extended the run for the helper's checkpoint.

**Cost.** In that case, a helper that never exits keeps the node until the walltime ends or the run is released.

**Test.** `tests/reproductions/scheduler/exit_after_notice_keeps_nodes.py`.
