# Exceptions pass silently

**Found by.** A review, with planted exceptions. A test of 4,000 nodes logged a `RuntimeError` of `TlsLayer.write` twice.

**Symptom.** An exception in the leader's handler closed one connection, or failed one call, and the next step committed the half-changed ledger.
After one in a gateway's callback, that gateway never sent a run's Grant again.

**Cause.** The event loop and the HTTP server log an exception and go on. The simulator stopped at any exception, so it never showed what followed.

The `RuntimeError`: if `create_connection` is cancelled after `connection_made`, uvloop closes the transport, but neither
calls `connection_lost` nor changes `is_closing`. A scheduler cancels its handshakes when it passes its port to API processes, and aiohttp then wrote a response.

**Fix.**

| An unexpected exception in | Ends |
| --- | --- |
| The leader's handling of a peer's message, or of a call that can change the ledger | The term, before another step |
| A callback, an unawaited task or a message handler of any daemon, or a change of a pilot's queue | The process, at once, with exit code 70 |
| The parser of HTTP or of a script, or a query | Only its connection or its call |

An `OSError` or a `NodeleaseError` is expected, and ends no process. `TlsLayer` now reports the end of a cancelled connection itself.

A peer restates its message to each new leader, so one bad report could have ended every term. After a sender's second exception within an
hour, a replica refuses that peer, or that user's calls of that route, for 5 minutes. A latent defect thus costs up to two failovers for each replica and then one in each such period, where it
used to cost one connection and an unknown state.

Ending the process on every reported exception was the first design. But aiohttp parses input before any authentication, and an exception there would let anybody stop a scheduler.

**Tests.** `tests/transport/test_daemon_exceptions.py`, `tests/transport/test_tls_layer.py`, those with "exception" in `tests/scheduler/test_driver.py`,
`tests/scheduler/test_peers.py` and `tests/api/test_admission.py`, and the simulator's seeds from 3 * 10^9 on, with the check `whole_changes`.
