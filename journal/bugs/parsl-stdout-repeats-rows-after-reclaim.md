# A Parsl app's `stdout` kept the rows of a killed attempt

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim, a `bash_app` succeeded with 1 2 3 1 2 3 4 5 6 in its file.
- **Cause:** Parsl opens `stdout` for appending.
- **Fix:** None; the bug is open. Truncation to the first attempt's offset was undone, because it removed other
  writers' rows. Raising was rejected: a reclaim would fail every app with a log, and a file's growth does not show
  who wrote. A private file that is appended at the end would repeat after an attempt that finishes within the notice.
  Skipping what the killed attempt has written was rejected without a trial. It needs a pipe in place of the file and a
  record of each write, and does not help an app whose output differs between attempts.
- **Tests:** `tests/reproductions/clients/parsl_stdout_repeats_rows_after_reclaim.py`, `tests/peers/test_parsl.py`.
