# Snakemake read the partial directory of a second checkpoint

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After Ctrl-C, the next run succeeded with half of the rows, if one input function read two checkpoints.
  Release 0.4.0 and Snakemake's local executor have the bug too.
- **Cause:** Snakemake evaluates the incomplete checkpoint, and drops its job from the DAG because no input names its
  directory. The executor checks only the jobs of the DAG.
- **Fix:** The run fails if an evaluated checkpoint's output is marked incomplete, and tells the user to delete it.
  A first version advised `--forcerun`, but Snakemake then still evaluated the partial output.
- **Cost:** Such a workflow does not resume with `--rerun-incomplete` alone.
- **Tests:** `tests/reproductions/clients/snakemake_reads_partial_second_checkpoint.py`.
