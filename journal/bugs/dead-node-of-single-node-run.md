# A run on a dead node stayed `running` for 10 minutes

- **Found by:** An independent test of the scheduler.
- **Symptom:** A job on one node was still `running` 90 s after that node had died.
- **Cause:** `node_lease_s` applied only if another rank had ended.
- **Fix:** It applies whenever all open ranks are silent and most of the cluster is not.
- **Cost:** A run all of whose nodes are cut off for more than `node_lease_s` now fails with `lost` ranks, although its command may go on to succeed.
- **Tests:** `tests/reproductions/scheduler/dead_node_of_single_node_run.py`.
