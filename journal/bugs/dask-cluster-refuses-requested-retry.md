# A refused retry hid a Dask task's exception

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** `to_sql` with `retries=3` raised only the refusal of a repeated append.
- **Cause:** Dask keeps only the last exception.
- **Fix:** The refusal names the first exception. Permitting the retry was rejected, because a task can raise after it
  has appended rows: on Dask's `LocalCluster`, such a `to_csv` with `retries=1` succeeded with the rows 0, 1, 2, 2, 3.
  A task of `to_csv` is repeated if it has raised and the size of its local file is unchanged.
- **Cost:** Unlike in 0.4.0, `retries` does not repeat another task that appends, even if it has written nothing. That is
  open, and `tests/peers/test_dask.py` shows it.
- **Tests:** `tests/reproductions/clients/dask_cluster_refuses_requested_retry.py`, `tests/peers/test_dask_writes.py`.
