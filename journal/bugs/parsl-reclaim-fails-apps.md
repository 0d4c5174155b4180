# A reclaim failed Parsl apps

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With `--signal INT` apps failed with `WorkerLost`, and after a purge with `NotFoundError`.
- **Cause:** Only `ManagerLost` was exempt from retries, and the retry handler raised for a purged manager.
- **Fix:** Both use no retry: the first while a manager is reclaimed.
- **Cost:** `WorkerLost` names no manager, so a real crash during a reclaim also uses no retry. Outside one it is
  reported 1 s later.
- **Tests:** `tests/reproductions/clients/parsl_reclaim_fails_apps.py`.
