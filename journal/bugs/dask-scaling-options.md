# `scale` and `adapt` refused Dask's options

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `adapt(interval=...)` and `scale(cores=...)` raised `TypeError`.
- **Cause:** The overrides declared only worker counts.
- **Fix:** They take cores and memory, which they divide by the size of a worker on the smallest eligible node, and
  `interval`, `wait_count` and `target_duration`.
- **Tests:** `tests/peers/test_dask.py`.
