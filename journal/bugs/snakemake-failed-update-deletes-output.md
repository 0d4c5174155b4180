# A failed Snakemake job lost its `update()` output

- **Found by:** An independent test of the connectors' fixes.
- **Symptom:** With `--retries`, the workflow succeeded without the old rows.
- **Cause:** The task's Snakemake restored and deleted its backup. The submitter found none, and deleted the output.
- **Fix:** The submitter keeps an output that existed at submission and has no backup.
- **Cost:** The executor wraps Snakemake's internal `restore_output`. A failed group with such an output ends the
  workflow, because a member's update may be complete.
- **Tests:** `tests/reproductions/clients/snakemake_failed_update_deletes_output.py`, `tests/peers/test_snakemake.py`.
