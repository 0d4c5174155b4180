# An `AsyncClient` failed under `gather`, and in a second event loop

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** 3,000 concurrent calls all timed out. A second `asyncio.run` used the connections of the closed loop.
- **Cause:** Each call opened a connection, and the handshakes outlasted the timeouts. The client had one pool for its
  life.
- **Fix:** At most 32 short calls go to one server at once. Their time in the queue counts only while the server answers
  none. Long polls and urgent requests do not queue. Each loop has its own pool.
- **Tests:** `tests/reproductions/clients/async_gather_fails_every_call.py`, `tests/client/test_async_client.py`.
