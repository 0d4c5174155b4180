# A worker corrupted its caller's gzip file

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A module opened a gzip file at its import, and only the caller wrote to it. The program succeeded, and
  the file could not be decompressed. Release 0.4.0 does not have the bug.
- **Cause:** The flush after each call wrote the worker's own gzip header over or before the caller's data.
- **Fix:** A `GzipFile` without data is not flushed, nor is the file below it. Its wrappers pass on their buffers first.
- **Cost:** None measured. A worker that exits normally still closes the file, as any Python process does.
- **Tests:** `tests/reproductions/clients/worker_corrupts_callers_gzip_file.py`.
