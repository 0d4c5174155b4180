# A stale `faulty` report ended an ownership

- **Found by:** A reading of the code.
- **Symptom:** A report of an earlier epoch took a pilot's node in a scheduler test.
- **Cause:** That branch did not compare epochs.
- **Fix:** It does. The report still quarantines the node until the next one.
- **Cost:** None known.
- **Tests:** `tests/agent/test_former_owner.py`.
