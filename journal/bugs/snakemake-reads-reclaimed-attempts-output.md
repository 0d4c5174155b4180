# Snakemake accepted the output of a reclaimed attempt

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A job's program exited with 0 at the notice's signal. After Ctrl-C or a kill of Snakemake, the next run
  succeeded with the partial output.
- **Cause:** The task's Snakemake recorded the job as complete, although the attempt did not count.
- **Fix:** After SIGTERM, it leaves the job's outputs marked as incomplete. The usual other signals end it before it
  records anything. A check in the next run's executor would miss a final output, for which Snakemake starts no
  executor.
- **Cost:** It wraps a private method of Snakemake. A job without `update()` outputs is not covered if its Python is not
  the submitter's, because that may lack nodelease.
- **Tests:** `tests/reproductions/clients/snakemake_reads_reclaimed_attempts_output.py`,
  `tests/reproductions/clients/snakemake_interrupt_keeps_reclaimed_output.py`.
