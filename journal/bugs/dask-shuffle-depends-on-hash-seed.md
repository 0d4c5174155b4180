# Dask shuffle depends on hash seed

**Found by:** An independent test of the clients and connectors.

**Symptom:** A Dask shuffle on an `Executor` gives a wrong result, because each worker has its own hash seed.

**Cause:** Each worker had a random hash seed.

**Fix:** All workers get one `PYTHONHASHSEED`: that of `environment`, the caller's number, or 6640.

**Cost:** Hashes in workers are not randomized.

**Tests:** `tests/reproductions/clients/dask_shuffle_depends_on_hash_seed.py`, `tests/functions/test_call_state.py`.
