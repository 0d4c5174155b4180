# Workers shared a variable that a module computes for each process

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A module exported a new scratch directory at its import. All workers had the caller's, and calls returned
  each other's results.
- **Cause:** The fix of `import-overrides-callers-state.md` reset each inherited variable after the import.
- **Fix:** That is undone, because the worker cannot tell whether the caller's value comes from the same import.
- **Cost:** That bug is open for variables.
- **Tests:** `tests/reproductions/clients/workers_share_callers_scratch_variable.py`.
