# A `runtime` of 0 aborted a Snakemake workflow

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Snakemake exited with "estimate_s=0 must be greater than 0".
- **Cause:** The plugin passed 0 as the estimate.
- **Fix:** Such a job has no estimate.
- **Tests:** `tests/reproductions/clients/snakemake_zero_runtime_aborts_workflow.py`.
