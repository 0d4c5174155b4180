# The manual stated no requirement for the store's disks

- **Found by** a test of 4,000 agents on separate machines.
- **Symptom.** With all three disks limited to 100 operations a second for 25 s, the leader lost its term, and 19 requests were missed. A
  limit of 400 cost none.
- **Cause.** Each request waits for about 12 syncs, and nothing stated or checked that.
- **Fix.** `docs/store.md` states the requirement, and `doctor` measures each member's syncs during a second of commits. It reads etcd's
  metrics, so it needs no access to the data directory.
- **Tests.** `tests/store/test_disk_metrics.py`.
