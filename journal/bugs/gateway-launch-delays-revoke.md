# A large launch through a gateway delayed a later Revoke

**Found by** reading. Shown only in a test of one gateway with a slowed connection, where a `Revoke` followed all 100 earlier Grants.

**Cause.** The leader sends 32 MiB of commands in a step, but on a gateway's link a Grant is small, so the steps did not slow down. The gateway
then encoded and encrypted up to 2 GiB in order.

**Fix.** A gateway sends commands for at most 20 ms of an iteration, the newest first, and other messages at once. Without gateways, a late Grant
was already possible, and the fence ignores it.

**Test.** `test_large_launch_does_not_delay_a_later_revoke` in `tests/scheduler/test_gateway_relay.py`.
