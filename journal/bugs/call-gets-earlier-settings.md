# A call got an earlier PYTHONPATH and umask

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A call had the `PYTHONPATH` of the executor's creation, and the umask that an earlier call had set.
- **Cause:** The executor read the module path once, and the worker did not reset its umask.
- **Fix:** Both are done for each call.
- **Cost:** A change of `sys.path` starts new workers.
- **Tests:** `tests/reproductions/clients/call_gets_earlier_settings.py`.
