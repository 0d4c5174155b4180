# A frozen exception lost its type

- **Found by:** An independent test of the clients and connectors, as a lead.
- **Symptom:** The future of a call that had raised a frozen dataclass raised `FrozenInstanceError` or `TypeError`.
- **Cause:** The executor assigned the worker's traceback to `__cause__`.
- **Fix:** It bypasses the class's `__setattr__`.
- **Tests:** `test_frozen_exception_keeps_its_type` in `tests/functions/test_call_state.py`.
