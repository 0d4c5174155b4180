# Dask's `temporary-directory` in `/dev/shm` fails every task

**Found by.** An independent test of the connectors' fixes.

**Symptom.** If that directory exists on the client's machine, each task of a `NodeleaseCluster` there raises.

**Cause.** The worker's own scratch directory counts as a [hidden entry](dask-cluster-loses-zarr-chunks.md).

**Fix.** **Open**; none was tried for `/dev/shm`.

**Tests.** Expected to fail: `tests/reproductions/operations/dask_shared_memory_directory_fails_every_task.py`.
