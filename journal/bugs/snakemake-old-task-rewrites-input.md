# A killed Snakemake's task rewrote the next run's input

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The next run succeeded with the count of a half-written file.
- **Cause:** A job that finishes within a notice is complete for Snakemake, but its task is queued again. The next run
  cancelled only the tasks of the jobs that it submitted.
- **Fix:** At its start, a run also cancels the task of each input in its graph, and fails if that task has already made
  the file incomplete. Cancelling every marked task was rejected, because a live Snakemake with other targets can share
  the directory. Snakemake's locks keep its outputs apart from this run's inputs.
- **Cost:** One listing of the markers for each run.
- **Tests:** `tests/reproductions/clients/snakemake_old_task_rewrites_input.py`, `tests/peers/test_snakemake.py`.
