# A busy init delays the kill past a request's deadline

**Found by.** An independent test of recent fixes.

**Symptom.** A feasible request was refused, because a task with 128 processes of 10,000 descriptors outlived its grace.

**Cause.** The init was still reading those descriptors for the notice, and any runnable init was spared for up to 30 s.

**Fix.** At the close timeout, an init is killed if it has used 0.5 s of CPU time since the close and a task still lives.
The tasks of an init that is spared get SIGSTOP.

**Rejected.** SIGKILL from the agent. The init reaps before it reads the close, so it would record a killed task as failed,
and a task whose filter was killed as a success.

**Cost.** A busy init's unrecorded results are lost, as in 0.4.0. The tasks of a starved init keep their memory, and the
handoff waits, until that init runs or 30 s have passed.

**Tests.** `tests/reproductions/scheduler/busy_init_delays_kill_past_deadline.py`, `tests/agent/test_close_timeout.py`.
