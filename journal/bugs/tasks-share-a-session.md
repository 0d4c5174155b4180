# A pilot's tasks on a node share a session

**Found by.** A reading of the code.

**Symptom.** The tasks have one session id, so `pkill -s 0` in one task reaches the others.

**Cause.** Each command gets only a new process group.

**Failed attempt.** On a site, each command led a new session. That [broke ordinary programs](setpgrp-fails-in-commands.md),
which is worse, and was undone. The bug is open.

**Not attempted.** A command needs a session that another process has created. `posix_spawn` cannot do that, and an init
can call `setsid` only once, so each start would need an intermediate process. On a local cluster with autogroup scheduling,
each task would also get the CPU share of a store member, which [has delayed commits](../handoff-latency.md).

**Measured, and not built.** In C, an intermediate process that calls `setsid` and creates the command with `CLONE_PARENT` raised the CPU time
of a start of `/bin/true` from 691, 641 and 552 µs to 876, 831 and 820 µs. That is more than twice a task's whole cost in the pilot,
and every regrowth would pay it for each slot. The [child's calls](../child-calls.md) could now create that process, at that cost.

**Test.** `test_each_task_has_its_own_session` in `tests/agent/test_former_owner.py` is expected to fail. It compares the
session ids of two tasks; its predecessor required a task to lead its session.
