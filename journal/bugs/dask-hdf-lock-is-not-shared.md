# Dask's writers corrupted an HDF file, or wrote to a copy

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `to_hdf` with a `*` in its key left a corrupt file. `store(lock=False)` wrote nothing to a NumPy array or
  memmap.
- **Cause:** The lock and the target are pickled, so each worker has its own.
- **Fix:** Both graphs raise with the cause. `to_hdf` with one file for each partition still runs.
- **Tests:** `tests/reproductions/clients/dask_hdf_lock_is_not_shared.py`, `tests/peers/test_dask_writes.py`, whose test
  of the lock had stored in such a copy.
