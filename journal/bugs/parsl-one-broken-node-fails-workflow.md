# One broken node failed every Parsl app

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The block failed while the healthy managers were starting.
- **Cause:** Any three failures before the first connection failed it.
- **Fix:** It fails only if no manager is running on a node without a failure.
- **Tests:** `tests/reproductions/clients/parsl_one_broken_node_fails_workflow.py`.
