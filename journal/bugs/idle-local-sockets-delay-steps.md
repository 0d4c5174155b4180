# Idle connections to an agent's local socket or PMI port held up a run

**Found by** reading, after the same bug on the [launch port](idle-sockets-delay-steps.md).

**Cause.** The agent accepted no local connection while 64 waited for their first bytes, each for 5 s. The step server and `nodelease exec` need
one. The step server kept every silent PMI connection, so a local user could use up its descriptors; that exhaustion was not run.

**Fix.** At most 32 local connections wait. A further one displaces the oldest of the user with the most. The step server keeps 512 PMI
connections that have not named their rank, and closes the oldest beyond that.

**Test.** `test_idle_local_connections_delay_no_step` in `tests/launch/test_steps.py`.
