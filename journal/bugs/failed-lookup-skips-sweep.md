# A failed lookup skipped the sweep

- **Found by:** An independent test of access control.
- **Symptom:** After an agent's restart during an outage of the directory service, a login survived the handoff.
- **Cause:** Only the owner's name was stored, and `getpwnam` reports an outage as a missing account.
- **Fix:** The id is stored in `/run/nodelease/owner-id`. Without an id, the sweep fails while a process of an unresolvable ordinary id exists. Failing always would let a token without an account disable nodes.
- **Cost:** Such a node is quarantined until the lookup succeeds or those processes end.
- **Tests:** `tests/agent/check_logins.py`, `tests/reproductions/access/failed_lookup_skips_sweep.py`.
