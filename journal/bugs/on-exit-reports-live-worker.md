# `on_exit` reported live workers

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a pilot's crash, running workers got `on_exit` and a second `on_start`.
- **Cause:** The status revealed a start that was not committed, and the successor omitted that worker.
- **Fix:** A status waits for the commit of what it shows.
- **Cost:** A changed status arrives one commit later.
- **Tests:** `tests/reproductions/clients/on_exit_reports_live_worker.py`.
