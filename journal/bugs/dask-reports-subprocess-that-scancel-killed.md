# Dask could report a subprocess that `scancel` had killed

- **Found by:** A reading of the code.
- **Symptom:** In a test that signals in the order of `proctrack/linuxproc`, the task returned its subprocess's signal
  as its result. It was not run under Slurm.
- **Cause:** That order signals a subprocess before the worker, which discarded outcomes only after its own signal.
- **Fix:** Each worker has a sentinel, as the agent does, and holds an outcome for up to 5 s if that has a signal.
- **Cost:** Two idle processes for each worker.
- **Tests:** `tests/peers/test_dask.py`.
