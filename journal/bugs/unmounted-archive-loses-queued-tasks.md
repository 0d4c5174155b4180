# An unmounted archive took the only copy of queued tasks

- **Found by** an independent test of the operator's tools. A service host with an empty mount point wrote its segment to its own disk,
  and 30,000 accepted tasks were lost with the machine.
- **Cause:** any writable directory counted as the archive.
- **Fix:** each scheduler replica creates `.schedulers/NAME` in the directory that it sees. A write needs the markers of most configured
  replicas, before and after it. An unmounted machine has at most its own. Otherwise the segment stays in the store.
- **Rejected:** one marker by the leader, which may itself be unmounted; one by the operator, which every upgraded site would lack.
- **Cost:** two listings and a `stat` for each segment. With a single replica, its own machine is trusted if it starts without the mount.
- **Tests:** `operations/unmounted_archive_loses_queued_tasks.py`, `tests/scheduler/test_directory_markers.py`.
