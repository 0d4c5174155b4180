# An exit after a notice and an extension keeps the nodes

**Found by.** An independent test of the core.

**Symptom.** A command had exited, but its request stayed `running` while a monitor with a signal handler lived.

**Cause.** A notice makes an attempt await each process with a handler, and only a kill ends that wait.

**Fix.** None; it is open. In `b5ae0c3`, an extension ended the wait. That [killed a helper during its
checkpoint](extension-truncates-checkpoint.md), which is worse, so it was undone. Ending the wait at the former walltime
would kill a checkpoint for which the user has extended the run. The init cannot tell such a helper from a monitor.

**Cost.** The nodes stay with the run until its walltime ends or it is released.

**Test.** `tests/reproductions/scheduler/exit_after_notice_keeps_nodes.py`.
