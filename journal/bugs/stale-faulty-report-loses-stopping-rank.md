# A stale `faulty` report lost a stopping rank

- **Found by:** A reading of the code.
- **Symptom:** In a scheduler test, a report of an earlier epoch made the rank of a cancelled job `lost`.
- **Cause:** That branch did not compare epochs, and neither did the one for exit codes.
- **Fix:** Both do.
- **Cost:** None known.
- **Tests:** `tests/scheduler/test_supervision.py`.
