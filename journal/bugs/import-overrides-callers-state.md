# An import overrode the state of the caller

- **Found by:** An independent test of the clients and connectors, as a lead.
- **Symptom:** A module set a variable, the working directory, the umask and `sys.path` at its import, and the caller
  changed them afterwards. Its calls got the module's values.
- **Cause:** The worker imports the module after it has applied the caller's state.
- **Fix:** It applies the directory, the umask and the order of `sys.path` again if loading a call has imported a module.
- **Cost:** Still open for variables. That part was undone; see `workers-share-callers-scratch-variable.md`.
- **Tests:** `test_import_does_not_override_later_state_of_caller` in `tests/functions/test_call_state.py`.
