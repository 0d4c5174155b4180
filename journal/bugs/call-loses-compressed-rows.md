# Calls lost the rows in an open compressed file

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The calls succeeded, and the file had no row. Release 0.4.0 has the bug too.
- **Cause:** A worker flushed only the file below the compressor, and an idle worker is killed.
- **Fix:** It also flushes each `GzipFile` and `MemoryHandler`. `BZ2File` and `LZMAFile` cannot be flushed, so a call
  that leaves one open for writing fails. Closing the file and exiting was rejected without a trial, because the next
  worker would truncate a file of mode `w`.
- **Cost:** Such a call fails even if a later one would close the file. `open-gzip-file-lacks-trailer.md` has a later fix,
  and what is still open.
- **Tests:** `tests/reproductions/clients/call_loses_compressed_rows.py`, `tests/functions/test_open_files.py`.
