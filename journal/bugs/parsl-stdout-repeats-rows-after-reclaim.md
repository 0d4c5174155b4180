# A Parsl app's `stdout` kept the rows of a killed attempt

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim, a `bash_app` succeeded with 1 2 3 1 2 3 4 5 6 in its file.
- **Cause:** Parsl opens `stdout` for appending.
- **Fix:** None; the bug is open. Truncation to the first attempt's offset was undone, because it removed other
  writers' rows. Raising was rejected: a reclaim would fail every app with a log, and a file's growth does not show
  who wrote. A private file that is appended at the end would repeat after an attempt that finishes within the notice.
  In a trial, that file also left `stdout` empty while the app ran. Another trial skipped the start of a repeat's output if
  the file had gained exactly that text since the first attempt's start. It gave 1 to 6, but lost a row that equalled another
  writer's, and kept the killed attempt's row if the output differed between attempts.
- **Tests:** `tests/reproductions/clients/parsl_stdout_repeats_rows_after_reclaim.py`, `tests/peers/test_parsl.py`.
