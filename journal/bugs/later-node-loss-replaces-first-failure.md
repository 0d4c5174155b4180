# A later loss of a node replaced the first failure

- **Found by:** An independent test of the scheduler.
- **Symptom:** Rank 0 exited with 3, another node's agent was restarted 5 s later, and the failed job ran again and succeeded.
- **Cause:** Every loss was dated back by `node_timeout_s`.
- **Fix:** A loss is dated to the node's previous report. At the first failure the leader probes the ranks that go on, so that this report is fresh. Other failures are ordered by the times that their agents report.
- **Cost:** One probe for each open rank of a run with a failure. If a failure and a loss both fall into an outage, the loss still counts as the first.
- **Tests:** `tests/reproductions/scheduler/later_node_loss_replaces_first_failure.py`, `tests/scheduler/test_supervision.py`.
