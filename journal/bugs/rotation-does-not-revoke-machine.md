# Rotation does not revoke machine

- **Found by:** an independent test of 0.4.0.
- **How it showed:** The three stages of `site rotate` succeed, but do not revoke a machine, if an earlier rotation is
- **Cause:** `trust` kept authorities that had already signed the deleted bundle.
- **Fix:** `trust` fails between `issue` and `retire`.
- **Cost:** The earlier rotation must be completed first.
- **Tests:** `tests/reproductions/operations/rotation_does_not_revoke_machine.py`.
