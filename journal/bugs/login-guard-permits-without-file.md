# The login guard permitted everyone without its file

- **Found by:** A reading of the code.
- **Symptom:** Anyone could log in before the agent's first start.
- **Cause:** `pam_listfile` had `onerr=succeed`.
- **Fix:** It has `onerr=fail`. Still open, not attempted: a login that PAM permitted before a handoff survives if it takes over 1 s.
- **Cost:** `exempt_users` cannot log in before the agent's first start after a boot.
- **Tests:** `tests/agent/check_logins.py`, with an expected failure for the open part.
