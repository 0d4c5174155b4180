# Snakemake read the partial directory of a second checkpoint

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After Ctrl-C, the next run succeeded with half of the rows, if one input function read two checkpoints.
  Release 0.4.0 and Snakemake's local executor have the bug too.
- **Cause:** Snakemake evaluates the incomplete checkpoint, and drops its job from the DAG because no input names its
  directory. The executor checks only the jobs of the DAG.
- **Fix:** None was tried, and the bug is open. Checking each checkpoint before Snakemake evaluates it is left to try.
- **Tests:** `tests/reproductions/clients/snakemake_reads_partial_second_checkpoint.py`, which is expected to fail.
