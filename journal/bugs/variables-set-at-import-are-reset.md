# Variables set at import are reset

**Found by:** An independent test of the clients and connectors.

**Symptom:** A variable that a module sets at its import exists only in a worker's first call, so equal calls differ.

**Cause:** The worker reset the environment for each call, but kept the modules.

**Fix:** A wrapper of `os.putenv` applies the changes made during an import to the environment that is restored.

**Cost:** An `os.chdir` during an import is still reset.

**Tests:** `tests/reproductions/clients/variables_set_at_import_are_reset.py`, `tests/functions/test_call_state.py`.
