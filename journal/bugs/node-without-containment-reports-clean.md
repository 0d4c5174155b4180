# A node that could create no containment was reported as usable

- **Found by:** A reading of the code.
- **Symptom:** In a test that makes the creation fail, the agent reported a clean node and no error.
- **Cause:** Only the failure of the first spare was checked.
- **Fix:** After a failure the agent tries again at once, and then each second. While it fails and the node has no containment, the report has a `health_error`, which drains the node.
- **Cost:** None known.
- **Tests:** `tests/agent/test_rank_exits.py`.
