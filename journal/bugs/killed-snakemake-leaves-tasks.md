# The tasks of a killed Snakemake ran beside those of the next run

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After SIGKILL and `--unlock`, two tasks wrote one output.
- **Cause:** Nothing recorded the tasks.
- **Fix:** A file in `.snakemake/nodelease` names the task of each output, and a run cancels and awaits it before it
  submits that job. Snakemake's own marker did not serve, because a job rewrites it at its start.
- **Cost:** One small file for each output of a running job. Until the next run the tasks continue, as under Snakemake's
  other cluster executors.
- **Tests:** `tests/peers/test_snakemake.py`.
