# Idle connections that a firewall had forgotten failed a call to a pilot

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With 12 such connections, a call to a healthy pilot raised `UnavailableError` after 30 s.
- **Cause:** Only a reset discarded the pool. After a timeout, each retry took the next dead connection, with twice the timeout.
- **Fix:** Every failure of a reused connection discards the idle ones. The call then took 2 s.
- **Cost:** New TLS handshakes after a timeout of a slow server.
- **Tests:** `test_timeout_of_an_idle_connection_discards_the_others` in `tests/client/test_blocking_transport.py`.
