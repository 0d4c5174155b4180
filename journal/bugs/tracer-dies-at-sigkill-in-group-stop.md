# The tracer dies if SIGKILL meets a group stop

**Found by.** CI, in `test_release_precedes_the_exit_and_the_parent_sees_no_difference`. With 8 workers on 4 cores, 4 of 240 runs failed.

**Symptom.** The memory of the victims was not released in parallel, so a handoff took longer. No signal was lost.

**Cause.** There were two.

- SIGKILL moved a stopped tracee to its exit stop between the tracer's `waitid` and its `PTRACE_LISTEN`. The call then failed with
  `EIO`, which ended the tracer for all its victims.
- In the case `threads`, the untraced thread could take SIGTERM while the tracer was answering the end of the group stop. `PTRACE_CONT`
  then ended the exit stop instead. ptrace cannot resume a tracee only from a given stop, so the test demanded what no tracer can do.

**Fix.** The tracer ignores that `EIO`, and handles the exit stop next. The case `threads` became two with the same assertions: after a group
stop the main thread takes the signal, and without one the untraced thread does. A separate review found that this dropped the
combination of both, so a third test asserts its exit code.

**Tests.** In `tests/agent/test_teardown.py`: `test_tracer_survives_a_sigkill_between_a_group_stop_and_its_answer` and
`test_release_follows_a_signal_that_an_untraced_thread_takes`.
