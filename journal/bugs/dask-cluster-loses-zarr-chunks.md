# A Dask cluster wrote an array to a private `/dev/shm`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `to_zarr` returned, and the array read as zeros.
- **Cause:** The paths of Dask's tasks are no part of the worker's command, and the init checks for hidden entries only
  at the worker's exit.
- **Fix:** After each task, the worker asks the init for that check, over a socket on its standard input. Asking Dask's
  scheduler was replaced, because it saw only `/dev/shm` of the client's machine. Naming the existing entries at the
  cluster's start would miss a directory that is created later.
- **Cost:** A round trip to the init for each task. Each later task of that worker fails too, also if another task of the
  pilot has caused the conflict. An agent of 0.4.0 passes no socket, so its workers check nothing.
- **Tests:** `tests/reproductions/clients/dask_cluster_loses_zarr_chunks.py`, `tests/peers/test_dask.py`.
