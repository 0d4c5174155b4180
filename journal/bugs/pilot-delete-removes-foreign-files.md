# Pilot delete removes foreign files

- **Found by:** an independent test of 0.4.0.
- **How it showed:** `pilot delete` makes the scheduler delete, as root, files that the pilot's user cannot delete.
- **Cause:** The scheduler deleted the queue's directory recursively as root.
- **Fix:** It unlinks only the directory's own files, as its owner could.
- **Cost:** A directory with a subdirectory stays, with a warning.
- **Tests:** `tests/reproductions/access/pilot_delete_removes_foreign_files.py`, `tests/agent/test_output_rights.py`.
