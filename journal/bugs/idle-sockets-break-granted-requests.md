# Idle sockets break granted requests

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Idle TCP connections to an agent make every later request on its node `granted` and never started.
- **Cause:** The agent kept any number of sockets in their handshake, and ran out of descriptors.
- **Fix:** It accepts 32 at a time, and closes the oldest handshake above 128.
- **Cost:** During a flood of connections, a pilot may have to dial again.
- **Tests:** `tests/reproductions/access/idle_sockets_break_granted_requests.py`.
