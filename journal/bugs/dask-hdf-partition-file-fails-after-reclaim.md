# A reclaim failed `to_hdf` with one file for each partition

- **Found by:** An independent test of the agent's recent fixes. No release had the bug.
- **Symptom:** `to_hdf("part-*.h5", mode="w")` raised after one reclaim, with the advice to write one file for each partition.
- **Cause:** The [guard against repeated appends](dask-csv-repeats-rows-after-reclaim.md) counted every HDF write as an append.
- **Fix:** A write with `mode="w"` truncates its file, so it runs again. With the default `mode="a"`, Dask appends even to
  a partition's own file, so that still raises, and the message names the mode.
- **Tests:** `tests/reproductions/clients/dask_hdf_partition_file_fails_after_reclaim.py`, `tests/peers/test_dask_writes.py`.
