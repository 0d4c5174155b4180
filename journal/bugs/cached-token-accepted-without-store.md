# A server that is cut off from the store accepts a revoked token

**Found by.** A reading of the code.

**Symptom.** In a test, a server whose lookups hung accepted a token 5 s after another server had revoked it.

**Cause.** A cached token stayed valid while the store did not answer. A server cannot tell a lost quorum, during which
nothing is revoked, from its own partition.

**Fix.** A token counts for 5 s from the start of its latest successful lookup. After that the call waits up to 3 s for
the store, and is `unavailable`.

**Cost.** During an outage of the store, only the first admin token works. That includes reads, and the scrapes of
`/metrics`, so of the supplied alerts only `NodeleaseNoLeader` fires then.

**Tests.** `test_server_that_is_cut_off_from_the_store_accepts_no_revoked_token` in `tests/api/test_security.py`.
