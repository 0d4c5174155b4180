# A restart hid the former owner from hooks

- **Found by:** An independent test of access control.
- **Symptom:** After a restart, the hooks' variables were empty.
- **Cause:** The owner was only in memory.
- **Fix:** It is in the run directory from the grant until the hooks succeed. The file is not synced, so a power loss or a full disk can still lose it.
- **Cost:** One file write for each grant on a node with hooks.
- **Tests:** `tests/agent/test_former_owner.py`, `tests/reproductions/access/restart_hides_former_user_from_hooks.py`.
