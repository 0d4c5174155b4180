# A reclaim applied an update twice to an SQLite database

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The workflow succeeded with the row twice. `18180ef` brought this bug of 0.4.0 back.
- **Cause:** The committed row was in the `-wal` file, which neither Snakemake's restore nor the checksum covered.
- **Fix:** The checksum includes a non-empty `-wal`, `-journal` or `.wal` file beside the output; only the first is
  tested. Covering each name with the output's prefix was rejected without a trial, because it would include logs.
- **Cost:** That workflow fails. Any other file that a job changes without declaring it is not covered, as for each
  other job.
- **Tests:** `tests/reproductions/clients/snakemake_reclaim_updates_sqlite_twice.py`.
