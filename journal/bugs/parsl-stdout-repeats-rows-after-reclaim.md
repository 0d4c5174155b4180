# A Parsl app's `stdout` kept the rows of a killed attempt

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a reclaim, a `bash_app` succeeded with 1 2 3 1 2 3 4 5 6 in its file.
- **Cause:** Parsl opens `stdout` for appending.
- **Fix:** Each attempt overwrites a private file in `payload_directory`. The workflow's process appends it once the task has
  finished, and then completes the future. A `stderr` that names the same file goes the same way.
- **Rejected:** Truncation to the first attempt's offset removed other writers' rows. Raising would fail every app with a log at a
  reclaim. An append by the worker would repeat after an attempt that finishes within the notice. Skipping the start of a repeat's
  output if the file had gained exactly that text lost a row that equalled another writer's, and kept the killed attempt's row if
  the output differed.
- **Cost:** The file gets an app's rows only at its end, and they pass through the workflow's machine. An app that is running when
  the workflow is killed leaves none. A separate `stderr` stays a live log of all attempts. Under `NodeleaseProvider`, Parsl
  itself repeats the app, as with its own retries.
- **Tests:** `test_stdout_has_the_rows_of_other_apps_and_none_of_a_killed_attempt` in `tests/peers/test_parsl.py`.
