# A Dask cluster wrote an array to a private `/dev/shm`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `to_zarr` returned, and the array read as zeros.
- **Cause:** The paths of Dask's tasks are no part of the worker's command, and the init checks for hidden entries only
  at the worker's exit.
- **Fix:** After each task, a worker that has private entries in `/dev/shm` asks the scheduler whether the user has
  entries of those names on the machine, and fails the task if so. Naming the existing entries at the cluster's start
  would miss a directory that is created later.
- **Cost:** A listing for each task, and a round trip while private entries exist. Each later task of that worker fails
  too. Still open: a worker on another machine than the scheduler, and `/tmp` and `/var/tmp` at a site. They need a
  request from the worker to the init.
- **Tests:** `tests/reproductions/clients/dask_cluster_loses_zarr_chunks.py`, `tests/peers/test_dask.py`.
