# Output below a lost mount counted as saved

- **Found by** an independent test of tasks. A task had a plain success, and no output.
- **Cause:** the copier created missing directories on any file system.
- **Fix and cost:** it requires `.schedulers` before and after it opens a file, and otherwise reports the output as incomplete; see
  [unmounted-archive-loses-queued-tasks.md](unmounted-archive-loses-queued-tasks.md). That costs three `stat` calls for each stream. An
  agent on a scheduler's machine trusts that replica's marker.
- **Tests:** `tasks/output_saved_below_lost_mount.py`, `tests/agent/test_shared_file_system.py`.
