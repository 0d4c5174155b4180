# `NodeleaseCluster` repeated the rows of an appending task

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim, `to_csv(single_file=True)` succeeded with 39,555 of 30,000 rows.
- **Cause:** Dask ran the interrupted task again. Only the `Executor` had a guard.
- **Fix:** A worker registers each writing task with Dask's scheduler before it starts, and a second start of an append
  raises. A repeat of the task that truncates the file permits its dependents again. Otherwise Dask's recomputation of a
  lost result would truncate a complete file and then fail.
- **Cost:** A reclaim of an appending task fails the graph. A worker inspects each task, and a writing task takes one
  more round trip.
- **Tests:** `tests/reproductions/clients/dask_cluster_csv_repeats_rows.py`, `tests/peers/test_dask.py`.
