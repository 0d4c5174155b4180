# A Parsl app's `stdout` kept the rows of a killed attempt

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim, a `bash_app` succeeded with 1 2 3 1 2 3 4 5 6 in its file.
- **Cause:** Parsl opens `stdout` for appending.
- **Fix:** The first attempt records the file's size, and a later one moves the bytes after it to the task's log. A
  registry in `.nodelease-writers` disables that once a second unfinished app names the file. Raising was rejected,
  because a reclaim would fail every app with a log. A private file that is appended at the end would hide the progress,
  and repeat after an attempt that finishes within the notice.
- **Cost:** A directory and two small files for each output of an unfinished app. Rows that an unregistered program has
  appended since the first attempt also move to the log. The rows still repeat in a file that several unfinished apps
  share, or if the registry's directory is read-only.
- **Tests:** `tests/reproductions/clients/parsl_stdout_repeats_rows_after_reclaim.py`, `tests/peers/test_parsl.py`.
