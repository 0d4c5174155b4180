# Idle connections keep their bodies

**Found by.** An independent test of access and overload.

**Symptom.** 100 answered calls kept over 800 MiB in the leader.

**Cause.** aiohttp keeps a connection's last request until its next one.

**Fix.** The sweep of idle connections closes those with the largest bodies while they exceed 64 MiB in all. Closing
after every large call would cost each large submission a handshake.

**Tests.** `tests/reproductions/access/idle_connections_keep_bodies.py`.
