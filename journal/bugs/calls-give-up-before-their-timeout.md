# Calls gave up before their documented timeout

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A client's first call raised after 3 s of a scheduler's restart, whatever its `timeout_s`. A wait for tasks raised
  after 30 s of an outage of all head machines, instead of 10 minutes.
- **Cause:** Two rules took refused connections for a cluster that was stopped on purpose. A restart looks the same.
- **Fix:** Both rules are deleted, and so is `NODELEASE_EXPECT_RESTARTS`, which turned off the first.
- **Cost:** A command for a stopped cluster, or with a wrong port or authority, fails after 30 s instead of 3 s. `task wait` takes
  10 minutes after `local down`.
- **Tests:** `test_first_call_is_retried_for_its_timeout` and the one before it in `tests/client/test_failover.py`.
