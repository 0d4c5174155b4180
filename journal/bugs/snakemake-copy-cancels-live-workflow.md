# A run in a copied directory cancelled the original's tasks

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The original workflow failed.
- **Cause:** A marker did not identify its directory.
- **Fix:** It has the directory's real path and inode, and counts if either matches, so a renamed directory keeps its
  markers.
- **Cost:** A copy that keeps inode numbers, such as a clone of a file system, still counts as the original.
- **Tests:** `tests/reproductions/clients/snakemake_copy_cancels_live_workflow.py`.
