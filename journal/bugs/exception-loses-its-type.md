# An exception lost its type

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** An exception whose constructor has two parameters arrived as a `RuntimeError`.
- **Cause:** Unpickling calls the class with `args`.
- **Fix:** If that fails or changes `args`, the exception is rebuilt without its constructor. A value that cannot be
  pickled becomes its `repr`.
- **Tests:** `tests/reproductions/clients/exception_loses_its_type.py`, `tests/functions/test_exception_pickler.py`.
