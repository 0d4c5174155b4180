# A job that a killed Snakemake was submitting ran beside its repeat

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The next run succeeded with a row twice.
- **Cause:** The marker of a task was written only after the submission's receipt.
- **Fix:** A marker with the submission's key precedes the submission. Earlier markers still decode.
- **Cost:** Each marker is written twice.
- **Tests:** `tests/reproductions/clients/snakemake_unanswered_submission_runs_twice.py`.
