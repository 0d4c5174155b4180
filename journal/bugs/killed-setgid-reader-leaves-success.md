# A task succeeded after its setgid filter was killed

**Found by.** An independent test of the supervisor.

**Symptom.** With a filter like `sudo tee`, the task succeeded with 11 of 30 lines.

**Cause.** A process whose descriptors are unreadable counts as a reader if it is in the command's group. The check compared the
group's id in the innermost PID namespace with a pid of the supervisor's, which is the outer one.

**Fix.** `NSpgid` is read at the index of the caller's namespace.

**Cost.** None.

**Tests.** `test_reader_that_denies_its_inspection_is_no_success` in `tests/agent/test_leftovers.py`.
