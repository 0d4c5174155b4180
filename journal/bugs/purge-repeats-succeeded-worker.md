# A purge and a failover repeated a succeeded worker

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With `--until-success`, a worker that had exited with 0 started again.
- **Cause:** Its result is the only record of the success, and `task purge` deleted it.
- **Fix:** A purge keeps the results that the present pool counts.
- **Cost:** They can be purged only after the pool's end. A purge beside such a pool lists the succeeded tasks.
- **Tests:** `test_pilot_ends_when_each_worker_has_succeeded_once`.
