# One bad link of Raft's leader stopped the cluster

- **Found by** an independent check of the clients' record.
- **Symptom.** While the link dropped packets above 1,500 bytes, no scheduler led, and every request was `unavailable`.
- **Cause.** The heartbeats still arrived, and only a leading scheduler moved Raft's leadership, for a slow disk.
- **Fix.** A watchdog pauses a leader that commits nothing. [store-watchdog.md](../store-watchdog.md) has the options and the cost.
- **Tests.** `tests/store/test_partitions.py`.
