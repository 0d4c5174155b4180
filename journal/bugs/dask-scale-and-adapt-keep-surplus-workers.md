# `scale` and `adapt` kept surplus Dask workers

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Three workers stayed after `scale(1)` and `adapt(maximum=1)`.
- **Cause:** `scale` counted once, among the connected workers, and `adapt` never did.
- **Fix:** Each poll retires the workers above the limit.
- **Tests:** `tests/reproductions/clients/dask_scale_and_adapt_keep_surplus_workers.py`.
