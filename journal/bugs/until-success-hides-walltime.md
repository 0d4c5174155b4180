# `--until-success` reported success at the walltime

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `--wait` exited with 0 although the walltime had killed a worker, or one had only failed.
- **Cause:** From the walltime's notice on, each node counted as lost, and a lost node's worker is excused.
- **Fix:** From that notice on, no node is excused.
- **Cost:** None.
- **Tests:** `test_walltime_does_not_excuse_a_worker_as_a_reclaim_does`.
