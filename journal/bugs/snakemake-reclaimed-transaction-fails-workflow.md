# A reclaim in an uncommitted SQLite transaction failed the workflow

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Since `182590b`, the job was not repeated, though its database was unchanged.
- **Cause:** The checksum included a `-journal` file with a zeroed header, which SQLite ignores.
- **Fix:** The checksum omits a `-journal` file whose first byte is zero.
- **Cost:** None. A journal that SQLite would roll back still fails the workflow.
- **Tests:** `tests/reproductions/clients/snakemake_reclaimed_transaction_fails_workflow.py`.
