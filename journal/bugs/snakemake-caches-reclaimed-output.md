# Snakemake cached the partial output of a reclaimed job

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A rule with `cache: True` exited with 0 at its notice. The repeat and every later workflow succeeded with its first
  row only.
- **Cause:** The task's Snakemake moves the outputs into the cache as soon as the command has exited, before it looks at the
  signal.
- **Fix:** The store is deferred to the job's postprocessing, and skipped after SIGTERM.
- **Rejected:** A check in the job's own thread. Python runs a signal's handler on the main thread, which may come after the
  command's exit.
- **Cost:** A cached job needs nodelease in its Python. Entries that were cached before stay as they are.
- **Tests:** `test_cache_gets_no_output_of_a_job_that_exited_with_0_at_its_notice` in `tests/peers/test_snakemake_recovery.py`.
