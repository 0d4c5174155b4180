# After a restore, a rerun replaced the undone attempt's output file

- **Found by** a reading of the code, and then reproduced on 0.4.0.
- **Cause.** The path had only the attempt's id, which a restore repeats.
- **Fix.** After a restore, the file's name contains the generation.
- **Cost.** The undone attempt's file stays until its pilot is deleted.
- **Test.** `tests/reproductions/operations/restore_reuses_output_path.py`.
