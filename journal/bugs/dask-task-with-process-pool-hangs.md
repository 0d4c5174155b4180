# A Dask task with `multiprocessing` hung

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `Process.terminate` never ended the child.
- **Cause:** A forked child inherited the worker's handler of SIGTERM.
- **Fix:** The child restores the default action, and the signal is blocked across the fork.
- **Tests:** `tests/reproductions/clients/dask_task_with_process_pool_hangs.py`.
