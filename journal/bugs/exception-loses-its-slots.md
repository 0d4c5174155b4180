# An exception lost the attributes in its `__slots__`

- **Found by:** An independent test, as a lead. A unit test confirmed it.
- **Symptom:** Reading such an attribute of an unpickled exception raised `AttributeError`.
- **Cause:** Python's reducer of exceptions and the [rebuild without a constructor](exception-loses-its-type.md) both
  restored only `args` and `__dict__`.
- **Fix:** If default pickling would change a slot, the exception is rebuilt, and the rebuild restores the slots.
- **Test:** `test_exception_keeps_its_slots` in `tests/functions/test_exception_pickler.py`.
