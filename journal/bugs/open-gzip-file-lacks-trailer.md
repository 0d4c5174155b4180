# A gzip file that calls left open lacked its trailer

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The calls succeeded, and readers of the file reported an error.
- **Cause:** Only `close` writes the trailer, and an idle worker is killed.
- **Fix:** After each call, the worker writes a trailer that the next write overwrites. A pipe, or a file in append mode,
  gets a complete member instead, which also lets several workers append in turn.
- **Cost:** In append mode, each call adds about 25 bytes and restarts the compression. Still open: whatever else only
  `close` or an `atexit` handler writes. A normal exit of the idle worker was rejected without a trial. It would come at an
  arbitrary time after the program's end, so a handler could overwrite the files of the caller or of the next run, and a
  reclaim without notice has no time for it.
- **Tests:** `tests/functions/test_open_files.py`. `tests/reproductions/clients/call_loses_compressed_rows.py` now reads all
  members and requires their trailers.
