# Dask csv repeats rows after reclaim

**Found by:** An independent test of the clients and connectors.

**Symptom:** After a reclaim, Dask's `to_csv(single_file=True)` on an `Executor` succeeds with repeated rows.

**Cause:** Dask appends each later partition, and a repeated attempt appends again.

**Fix:** A call that appends raises in any attempt but the first. That includes `to_hdf` and `to_sql`.

**Cost:** A reclaim or a retry of such a call fails the graph.

**Tests:** `tests/reproductions/clients/dask_csv_repeats_rows_after_reclaim.py`, `tests/peers/test_dask_writes.py`.
