# The check of `update()` outputs ran before `--precommand`

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Since `18180ef`, each such job failed if the precommand set up its Python.
- **Cause:** The check was a prefix of the whole script.
- **Fix:** It directly precedes the job's Snakemake.
- **Cost:** That Python needs nodelease for such a job, unlike in 0.4.0. Without it, the task fails before the job
  starts.
- **Tests:** `tests/reproductions/clients/snakemake_update_check_precedes_precommand.py`.
