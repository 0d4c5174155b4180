# A hook's daemon outlived it

- **Found by:** A reading of the code.
- **Symptom:** A process that called `setsid` was alive on a clean node.
- **Cause:** Only the hook's process group was killed.
- **Fix:** Each run of a hook has an attempt tag, and the agent kills its adopted children with that tag. Still open, not attempted: a pilot's tasks on a node share a session.
- **Cost:** A hook cannot start a daemon directly.
- **Tests:** `tests/agent/test_former_owner.py`, with an expected failure for the open part.
