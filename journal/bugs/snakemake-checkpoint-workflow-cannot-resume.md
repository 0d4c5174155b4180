# A workflow with a checkpoint did not resume after Ctrl-C

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Each later run failed, also with `--rerun-incomplete`.
- **Cause:** Snakemake checks for incomplete jobs only before it evaluates checkpoints. The executor found such a job,
  but only raised.
- **Fix:** With that option, the executor forces each incomplete job that Snakemake would reuse. A first version checked
  only jobs with a task marker, and read the partial output, because Ctrl-C deletes the marker if the cancellation's
  result arrives in time.
- **Cost:** One listing of Snakemake's incomplete markers for each update of the DAG. If an evaluated checkpoint would
  have to run again, the run fails and names the files for `--forcerun`; no test covers that.
- **Tests:** `tests/reproductions/clients/snakemake_checkpoint_workflow_cannot_resume.py`.
