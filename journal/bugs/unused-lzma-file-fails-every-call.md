# An unused `lzma` file failed every call

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Since `182590b`, each call failed if its module opened such a file, though only the caller wrote to it.
- **Cause:** The worker checked only that the file was writable.
- **Fix:** It also checks that the worker has written to it. The same holds for `bz2`.
- **Cost:** None.
- **Tests:** `tests/reproductions/clients/unused_lzma_file_fails_every_call.py`.
