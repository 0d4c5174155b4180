# The hint to resume a pilot was no valid command

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `nodelease pilot start NAME` failed.
- **Cause:** `--nodes` is required.
- **Fix:** Both messages name it.
- **Tests:** `tests/cli/test_cluster_commands.py`.
