# After a restore, a job ran on two nodes at once

- **Found by** an independent test of the operator's tools.
- **Symptom.** A job that was queued in the backup started again while a paused agent still ran its first execution.
- **Cause.** Nothing made it wait for nodes that had not reported since the restore.
- **Fix.** The handoff of a job of an earlier generation commits once every node has reported that it is clean or has a new owner, or after `node_lease_s` plus `lease_margin_s` of the term.
- **Open.** A job has no lease, so it continues on a node that is silent for longer, or that the backup does not know. An unbounded wait would let one dead node stop the queue. [A pending request](restore-runs-request-twice-concurrently.md) waits at most as long.
- **Cost.** With a dead node, such a job holds its nodes idle for that long in each term.
- **Tests.** `tests/reproductions/operations/restore_runs_job_twice_concurrently.py`, `tests/scheduler/test_restored_ledger.py`.
