# A long notice ends with the node lease while the pilot is down (open)

- **Found by** a reading of `waste.md`.
- **Cause.** Only the pilot renews the lease of a revoked node. A successor must be absent for the whole lease, as when no service host is up.
- **Why it stays.** A pilot queues a silent node's tasks again one lease after the last possible renewal. If the revocation extended the lease, a pilot of 0.4.0, or one that does not know the SIGKILL's time after a restore, would let two attempts overlap. That is worse than a lost checkpoint, so no code was tried.
- **Test.** `tests/agent/test_kill_times.py`, marked as expected to fail.
