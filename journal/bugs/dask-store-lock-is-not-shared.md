# Dask store lock is not shared

**Found by:** An independent test of the clients and connectors.

**Symptom:** `dask.array.store` on an `Executor` loses data, because its default lock excludes nothing between workers.

**Cause:** Dask's default `SerializableLock` is a separate lock in each process.

**Fix:** A store task with such a lock is refused. A lock of a read in the same call is not.

**Cost:** A store needs aligned chunks and `lock=False`, or a lock that spans nodes.

**Tests:** `tests/reproductions/clients/dask_store_lock_is_not_shared.py`, `tests/peers/test_dask_writes.py`.
