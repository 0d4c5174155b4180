# A Dask task that appends starts at most once

**Problem.** A reclaim repeats a task, and three of Dask's own writers append: `to_csv(single_file=True)`, `to_hdf` and
`to_sql`. A repeated `to_csv` succeeded with 39,555 of 30,000 rows. A repeat of the task that truncates an HDF file left 3 of 8
partitions, because Dask repeats no dependent whose result is in memory.

**Options.**

| Option | Result |
| --- | --- |
| Repeat every task, as Dask does | The wrong files above. With `retries=1`, Dask's `LocalCluster` wrote the rows 0, 1, 2, 2, 3 |
| Repeat no task | Each reclaim fails the graph |
| Refuse a repeat unless it looks harmless (0.5.0) | It compared the sizes of local CSV files, and allowed the appends again after a repeated truncation. The second rule caused the loss of partitions, and neither covered tables or remote files |
| Recognize the three writers, and refuse each second start | Chosen. It needs one flag for each task, and its errors are loud |

A truncation may repeat until an append that depends on it has started, so one file for each partition survives reclaims.

**Cost.** A graph now raises if its result is lost after a complete write, where 0.5.0 wrote the file again. The file stays
complete. An `Executor` knows only the attempt's number, so it also refuses a task that a replaced pilot process may have started.

The list names private functions of Dask, and a renamed one would silently lose its guard. So all guards are in
`functions/dask_guards.py`, and the extra has an upper bound. Snakemake has one for the same reason.

Parsl's `stdout` [needs no guard](bugs/parsl-stdout-repeats-rows-after-reclaim.md), because only the recorded attempt's rows are
appended. Snakemake's `update()` outputs fail loudly when a repeat is unsafe.
