# Dask's `temporary-directory` fails every task

**Found by.** An independent test of the [check of hidden entries](dask-cluster-loses-zarr-chunks.md).

**Symptom.** With `temporary-directory: /var/tmp/NAME`, and that directory on the node, each task of a `NodeleaseCluster` raised.

**Cause.** The worker's own scratch directory hid the machine's entry.

**Fix.** If that setting names an absent entry below `/tmp` or `/var/tmp`, the worker uses its `TMPDIR`. Naming the client's setting in a
variable was tried first, and missed a setting that only the worker reads.

**Tests.** `tests/reproductions/operations/dask_temporary_directory_fails_every_task.py`.
