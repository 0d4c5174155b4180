# An import overrode the state of the caller

- **Found by:** An independent test of the clients and connectors, as a lead.
- **Symptom:** A module set a variable, the working directory, the umask and `sys.path` at its import, and the caller
  changed them afterwards. Its calls got the module's values.
- **Cause:** The worker imports the module after it has applied the caller's state.
- **Fix:** It applies that state again if loading a call has imported a module. Variables that the caller did not pass on,
  such as `TMPDIR`, keep the import's value.
- **Cost:** A variable that a module derives from the node has the caller's value during the call, as after a fork. A
  variable that the caller has deleted since the import is still set again.
- **Tests:** `test_import_does_not_override_later_state_of_caller` in `tests/functions/test_call_state.py`.
