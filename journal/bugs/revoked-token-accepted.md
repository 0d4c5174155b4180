# Revoked token accepted

- **Found by:** an independent test of 0.4.0.
- **How it showed:** A server accepts a revoked token, however long ago it was revoked, if its next lookup takes over 0.25 s.
- **Cause:** A lookup that took 0.25 s renewed a cache entry of any age.
- **Fix:** Each cached token is read again every 2 s. An expired entry counts only after the store has not answered for 3 s.
- **Cost:** One read every 2 s for each cached token on each server.
- **Tests:** `tests/reproductions/access/revoked_token_accepted.py`, `tests/api/test_security.py`.
