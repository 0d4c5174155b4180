# A long poll above 30 s raised `UnavailableError`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `read_task_results(wait_s=60)` raised after 30 s on a healthy cluster.
- **Cause:** The call's deadline left out `wait_s`.
- **Fix:** It includes it, and a retry shortens the poll to fit the deadline.
- **Cost:** A long poll reports an outage `wait_s` later.
- **Tests:** `tests/reproductions/clients/long_poll_reports_unavailable.py`.
