# After a restore, a request ran on two nodes at once

- **Found by** a reading of the fix for [jobs](restore-runs-job-twice-concurrently.md).
- **Symptom.** A request that waited for its `--start-after` in the backup started again while a paused agent still ran its first execution, although minutes of its deadline remained.
- **Cause.** Requests were exempt from the wait for nodes that had not reported since the restore.
- **Fix.** A request of an earlier generation waits like a job, but only until the part of its deadline that substitutes and a failover need.
- **Open.** It then starts, so that one dead node does not fail it, and can overlap with an execution on a node that is still silent. A request for a batch script does not wait, because no agent reports the script.
- **Cost.** With a silent node, such a request starts up to `node_lease_s` plus `lease_margin_s` later, within its deadline, and its nodes idle. Requests that are sent after the restore do not wait.
- **Tests.** `tests/scheduler/test_restored_ledger.py`.
- **Regression.** An independent test of the fix showed that the wait made feasible requests `unavailable` before a reservation or a second request, because the plan assumes an immediate start. A request now waits only without those, and without a pool, whose nodes leave. `tests/reproductions/operations/restored_request_waits_into_reservation.py` shows it.
