# A long notice ends with the node lease while the pilot is down (open)

- **Found by** a reading of `waste.md`.
- **Cause.** Only the pilot renews the lease of a revoked node. A successor must be absent for the whole lease, as when no service host is up.
- **Why it stays.** A pilot queues a silent node's tasks again one lease after the last possible renewal. If the revocation extended the lease, a pilot of 0.4.0, or one that does not know the SIGKILL's time after a restore, would let two attempts overlap. That is worse than a lost checkpoint.
- **Failed attempt.** The agent extended its lease to the SIGKILL of a `Revoke`. On a real cluster with a lease of 12 s and a notice of 60 s, an agent was stopped during the notice. The task's second attempt started 18 s later, and both ran until the trial ended at 30 s. Without the change, the first attempt ended at 11 s. The fault simulator missed this overlap in 300 seeds.
- **Ruled out by reading.** Raising the pilot's `lease_timeouts` to its notice would prevent the overlap, but the tasks of every dead node would wait a whole notice, and a lease that nobody renews would outlast `node_lease_s`. The leader could renew while the pilot has no process. That needs each revoked node's former owner in the ledger, and does not help a pilot that is paused or cut off.
- **Test.** `tests/agent/test_kill_times.py`, marked as expected to fail.
