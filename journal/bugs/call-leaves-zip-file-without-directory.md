# A zip file that calls left open lacked its directory

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The calls succeeded, and `zipfile` raised `BadZipFile` for the file.
- **Cause:** Only `close` writes the directory, and an idle worker is killed.
- **Fix:** After a call that has added an entry, the worker writes the directory, which the next entry overwrites.
- **Cost:** Each such call writes the whole directory. A call that is killed while it adds an entry leaves none, and workers
  that share a path overwrite each other, as any processes do. Still open: a zip file on a pipe, and whatever else only
  `close` or an `atexit` handler writes. In a trial, a worker exited normally after each call that had registered a handler.
  A module that registers one at its import was then imported for each call, and its summary had only the last of five calls.
- **Tests:** `tests/functions/test_open_files.py`.

An independent test of the fix measured its cost: with 20,000 entries, 200 calls that each add one take 7 s instead of 0.5 s.
Another found that a `ZipFile` which failed code has abandoned gets its directory written into a later archive at that path, as Python
itself does at its exit. That is open, and the fix stays because the former loss needed no faulty code:
`tests/reproductions/clients/abandoned_zip_file_corrupts_archive.py` is expected to fail.
