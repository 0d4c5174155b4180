# The shutdown of one `Executor` made Dask's shuffles fail on another

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A shuffle on the later executor raised "the Dask graph shuffles on disk".
- **Cause:** Only the first executor set Dask's global shuffle method, and its shutdown removed it.
- **Fix:** The setting lasts until the last executor's shutdown.
- **Cost:** None.
- **Tests:** `test_executor_never_shuffles_on_the_disk_of_a_node`.
