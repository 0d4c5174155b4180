# `LINK/..` named the wrong directory

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A task ran, and published its result, in the directory of the link.
- **Cause:** `os.path.abspath` removes `LINK/..` as text. Entries of `sys.path` had the same mistake.
- **Fix:** `get_absolute_path` resolves the links if that removal would change the path's meaning.
- **Tests:** `tests/reproductions/clients/parent_of_link_is_misread.py`, `tests/client/test_task_values.py`.
