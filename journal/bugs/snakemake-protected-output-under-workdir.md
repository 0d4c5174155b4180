# A reclaim failed a Snakemake workflow with `workdir:`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The second attempt raised `ProtectedOutputException`.
- **Cause:** The paths to unprotect were relative to the workflow's directory, and the task starts in another.
- **Fix:** They are absolute.
- **Tests:** `tests/reproductions/clients/snakemake_protected_output_under_workdir.py`.
