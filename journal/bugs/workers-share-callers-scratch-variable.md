# Workers shared a variable that a module computes for each process

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A module exported a new scratch directory at its import. All workers had the caller's, and calls returned
  each other's results.
- **Cause:** The fix of `import-overrides-callers-state.md` reset each inherited variable after the import.
- **Fix:** That is undone, because the worker cannot tell whether the caller's value comes from the same import.
- **Cost:** None. The caller now tells the worker where its values come from.
- **Tests:** `tests/functions/test_caller_variables.py`.
