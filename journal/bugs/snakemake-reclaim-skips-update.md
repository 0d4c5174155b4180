# Snakemake's next run skipped a restored update

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim and Ctrl-C, the next run succeeded without the new row. Release 0.4.0 has the bug too.
- **Cause:** The task's Snakemake restores the output and records the job as complete. The executor read the leftover
  checksum only for a job that it submitted.
- **Fix:** A job with a leftover checksum counts as incomplete. `--rerun-incomplete` repeats it if its outputs are
  unchanged, and otherwise the run fails.
- **Cost:** If a killed Snakemake's update has succeeded, the next run fails until the user moves the checksum, even if
  the job needs no run.
- **Tests:** `tests/reproductions/clients/snakemake_reclaim_skips_update.py`, `tests/peers/test_snakemake.py`.
