# An import overrode the state of the caller

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A module set a variable, the working directory, the umask and `sys.path` at its import, and the caller changed them
  afterwards. Its calls got the module's values.
- **Cause:** The worker imports the module after it has applied the caller's state.
- **Fix:** It applies the directory, the umask and the order of `sys.path` again if loading a call has imported a module. For
  variables, the caller records which module's import has set each, and sends that. The worker keeps an import's value only if the
  caller has its own from the same module.
- **Rejected:** Resetting every inherited variable gave all workers the caller's scratch directory; see
  `workers-share-callers-scratch-variable.md`. Raising at each difference would fail every module that extends `PATH`.
- **Cost:** `import nodelease` wraps `os.putenv` and `os.unsetenv`, which also replaces the worker's audit hook. A change before
  that import is unknown, so the worker's import prevails there. So does an import inside the call.
- **Tests:** `test_import_does_not_override_later_state_of_caller` in `tests/functions/test_call_state.py`, and
  `tests/functions/test_caller_variables.py`.
