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
- **Failed attempt:** That request was built (`f5d865fd`) and undone. Independent tests showed that the init's check swaps an entry
  that other threads still use, so a task's cleanup deleted the machine's files (`dask_check_replaces_scratch_directory.py`). A
  conflict of another task, or Dask's own `temporary-directory`, failed every later task (`failed_task_disables_dask_worker.py`,
  `dask_temporary_directory_fails_every_task.py`), and a task could block the init with a lingering socket. A read-only request
  was not tried.
- **Tests:** `tests/reproductions/clients/dask_cluster_loses_zarr_chunks.py`, `tests/peers/test_dask.py`.
