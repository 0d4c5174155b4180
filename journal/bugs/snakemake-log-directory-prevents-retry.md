# A log's new directory in an `update()` directory prevented a retry

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A plain failure of the job ended the workflow, despite `--retries`.
- **Cause:** The checksum omitted the log but not its directory, which Snakemake creates before its backup.
- **Fix:** The checksum also omits a log's ancestor that contains nothing else.
- **Cost:** None.
- **Tests:** `tests/reproductions/clients/snakemake_log_directory_prevents_retry.py`.
