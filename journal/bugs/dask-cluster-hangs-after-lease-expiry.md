# A Dask cluster hung after its lease had expired

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a pause of the program above `lease_s`, no worker started again, and every future waited forever.
- **Cause:** The cluster never read the error of its allocation.
- **Fix:** It closes its scheduler then, so the futures raise.
- **Cost:** The program must create another cluster. The workers' data is lost in any case.
- **Tests:** `tests/reproductions/clients/dask_cluster_hangs_after_lease_expiry.py`, `tests/peers/test_dask.py`.
