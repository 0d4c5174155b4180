# After a checkpoint, a job read an output that an old task was rewriting

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The workflow succeeded with the count of a half-written file.
- **Cause:** The writers of inputs were cancelled only for the first DAG.
- **Fix:** They are cancelled after each `DAG.postprocess`, which also covers local jobs. The run's own markers are
  skipped.
- **Cost:** That method is no public interface. The workflow fails if the old task had already started.
- **Tests:** `tests/reproductions/clients/snakemake_checkpoint_reads_rewritten_input.py`.
