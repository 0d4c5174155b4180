# One user can block all submissions

- **Found by** a reading of the code, and then reproduced: one user's queued jobs fill 60% of the store, and another user's job is refused.
- **Cause.** The limit is on the whole store. Nothing counts a user's bytes across the ledger and that user's pilots.
- **Open.** No fix was attempted, because it needs that accounting and a new quota. Nothing is lost, and handoffs continue. An administrator cancels or purges that user's work.
- **Test.** `tests/cluster/test_store_quota.py`, which is expected to fail.
