# Session keyring shared by owners

- **Found by:** an independent test of 0.4.0.
- **How it showed:** All owners of a node share the agent's session keyring, so a job reads the keys of another user's earlier
- **Cause:** Commands inherited the agent's session keyring.
- **Fix:** Each init of a root agent joins a new one.
- **Cost:** Commands no longer see a root agent's keys.
- **Tests:** `tests/reproductions/access/session_keyring_shared_by_owners.py`.
