# Dask's process scheduler hid its tasks from the guards

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With `scheduler="processes", pool=executor`, a reclaim left 349,416 rows instead of 240,000 in a CSV file.
- **Cause:** That scheduler pickles each task itself, and every guard inspected objects.
- **Fix:** The executor unpickles such tasks with Dask's own `loads`, so all guards see them.
- **Cost:** One more unpickling and pickling of each task in the caller, under that scheduler only. It was not timed.
- **Tests:** `test_only_repeated_append_to_csv_fails` in `tests/peers/test_dask_guards.py`.
