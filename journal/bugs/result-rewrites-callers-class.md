# Result rewrites callers class

**Found by:** An independent test of the clients and connectors.

**Symptom:** A result of an `Executor` overwrites the caller's own class, so later calls compute with stale globals.

**Cause:** cloudpickle sets the state of a class that it finds by its tracking id.

**Fix:** A result sets the state only of classes that the caller has only from results.

**Cost:** It depends on private names of cloudpickle.

**Tests:** `tests/reproductions/clients/result_rewrites_callers_class.py`, `tests/functions/test_call_state.py`.
