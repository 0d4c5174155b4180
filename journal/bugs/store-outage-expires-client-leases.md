# An outage of the store expired the leases of clients

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After an outage above `lease_s`, all Parsl apps were cancelled and each `Allocation` had ended.
- **Cause:** Without the store, the pilot authenticates only the first admin token, which all tests used. It counted the refused
  renewals as silence.
- **Fix:** The pilot counts no silence while an authentication has been pending for 0.5 s, or for 5 s after one was unavailable.
- **Rejected:** Accepting a cached token for renewals would let a revoked one keep its workers. A probe of the store would miss an
  outage of an OIDC issuer or of the name service.
- **Cost:** A dead client's tasks and workers run for that much longer.
- **Tests:** `tests/cluster/test_client_leases.py`, `tests/pilot/test_authentication.py`, `test_submission_leases.py` and `test_worker_pool.py`.
