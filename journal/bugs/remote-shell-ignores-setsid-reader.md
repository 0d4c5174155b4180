# A remote shell did not wait for a reader in another session

**Found by.** A review of the step server, and later an independent test.

**Symptom.** Under `NODELEASE_RSH`, `exec > >(setsid sort >out)` returned 0 before `out` was written, and the run's end killed the
`sort` without a reason.

**Cause.** Only the ranks of other steps had the tag that attributes such a process, because an MPI launcher's daemon has ranks
that read pipes and must stay alive.

**Fix.** A remote shell has the tag too. Its daemon is awaited only if it reads a pipe itself, which no launcher's does.

**Cost.** A daemon that a remote shell starts with a pipe as its input is killed after 12 s, and the shell fails with 74, as in
any step.

**Tests.** `test_remote_shell_waits_for_its_reader_in_another_session` in `tests/launch/test_steps.py`.
