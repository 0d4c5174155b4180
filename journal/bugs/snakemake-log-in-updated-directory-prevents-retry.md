# A log in an `update()` directory prevented a retry

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Since `18180ef`, a plain failure of the job ended the workflow.
- **Cause:** The checksum included the old log, which Snakemake deletes before its backup.
- **Fix:** The checksum omits the job's logs.
- **Cost:** None.
- **Tests:** `tests/reproductions/clients/snakemake_log_in_updated_directory_prevents_retry.py`.
