# A task that had never started counted as a repeat

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After the death of a pilot's process, a queued `update()` job ended its Snakemake workflow.
- **Cause:** The next process skips an attempt number for tasks that were ready to start, and the guard tested
  `NODELEASE_ATTEMPT`.
- **Fix:** The checksums of `update()` outputs have replaced that test.
- **Cost:** Still open for a Dask task that appends on an `Executor`. It has no record of its start that another node
  could read.
- **Tests:** `tests/reproductions/clients/snakemake_unstarted_update_ends_workflow.py`,
  `tests/reproductions/clients/dask_unstarted_append_is_refused.py`.
