# Idle connections to the launch port delayed steps

**Found by.** An independent test of access control.

**Symptom.** With 320 idle connections, `job exec ID -- true` took 25 s.

**Cause.** The agent accepted no connection while 64 waited for their first bytes.

**Fix.** At most 32 peers wait so. A further one displaces the oldest, which gets the answer for an unknown run, so a
client that was merely slow connects again.

**Tests.** `tests/reproductions/access/idle_sockets_delay_steps.py`, where the step now takes 0.3 s.
