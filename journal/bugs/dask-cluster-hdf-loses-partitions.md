# `to_hdf` on `NodeleaseCluster` lost partitions

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** After a reclaim, the call returned with 3 of 8 partitions.
- **Cause:** Dask repeated the task that truncates the file, but not the appends whose results were in memory.
- **Fix:** Once an append has started, that repeat raises if a dependent is running or in memory.
- **Cost:** Such a reclaim fails the graph.
- **Tests:** `tests/reproductions/clients/dask_cluster_hdf_loses_partitions.py`, `tests/peers/test_dask_writes.py`.
