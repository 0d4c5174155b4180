# A Snakemake job changed its `update()` output twice

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim without grace, the workflow succeeded with a row appended twice.
- **Cause:** The second attempt started from the file that the first had changed.
- **Fix:** A later attempt exits before Snakemake starts, and the workflow ends with an error that names the outputs.
  A job's error would not serve, because Snakemake would then restore a possibly incomplete backup. A restore from a
  separate copy was undone, because it overwrote a link's target and later updates.
- **Cost:** Each reclaim of a started `update()` job ends the workflow, even if the job is idempotent. The other tasks
  run on, as after a kill. Such a job uses no warm worker.
- **Tests:** `tests/reproductions/clients/snakemake_update_applied_twice.py`, `tests/peers/test_snakemake.py`.
