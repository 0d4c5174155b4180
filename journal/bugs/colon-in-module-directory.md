# A colon in a module's directory failed every call

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `ModuleNotFoundError`.
- **Cause:** `PYTHONPATH` has no escape for its separator.
- **Fix:** Such a `sys.path` reaches the workers of `Executor` and of the Dask cluster as JSON. Those of
  `NodeleaseProvider` are Parsl's own program, and get a link in `TMPDIR`.
- **Cost:** There, a module's `__file__` is below the link.
- **Tests:** `tests/reproductions/clients/colon_in_module_directory_fails_calls.py`,
  `tests/functions/test_call_state.py`, `tests/peers/test_parsl.py`.
