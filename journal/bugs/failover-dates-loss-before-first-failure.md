# A new leader dated a loss before the first failure

- **Found by:** An independent test of the core.
- **Symptom:** Rank 0 exited with 3. The other node and the leader died 3 s later, and the job ran again and succeeded.
- **Cause:** Only the former leader knew that the node had reported after the failure. The new one dated the loss `node_timeout_s` before its election.
- **Fix:** The first failure stores the ranks that have been silent since. The loss of any other rank comes later. Letting every stored failure stand was rejected: the peers of a dead node often fail before it is declared lost.
- **Cost:** The optional field `silent_ranks`, and one write for each change of it. If the node and the leader both die within 0.2 s of the failure, or within `node_timeout_s` / 4 of a delayed answer, the loss still counts as the first.
- **Tests:** `tests/reproductions/scheduler/failover_dates_loss_before_first_failure.py`, `tests/scheduler/test_run_results.py`.
