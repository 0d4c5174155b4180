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

## A regression of that fix

- **Found by:** An independent test of the fix.
- **Symptom:** `tail -1 {stdout}` in a command read the former app's row. A `stdout` that was also in `outputs` raised `MissingOutputs`.
- **Cause:** The file, and the directory that Parsl creates for it, did not exist or had no own rows while the command ran.
- **Fix:** The worker creates both. A command whose text names the file writes to it directly, and raises instead of being repeated.
- **Rejected:** Passing the private path as the app's `stdout` changes each name that the app derives from it.
- **Cost:** A reclaim fails such an app. A program that reads the file under a name that is not in the command still misses its own rows.
- **Tests:** The two after the one above.

## A regression of the second fix

- **Found by:** An independent test of that fix.
- **Symptom:** An app with `stdout="logs/a/out.txt"` that wrote `results/out.txt` raised after a reclaim, instead of running again.
- **Cause:** The search of the command compared only the base name.
- **Fix:** A literal directory before that name must be the file's, or have the same name. A bare name, or one after a variable,
  still counts, because the command may change its directory.
- **Test:** `test_only_a_path_that_may_be_the_stdout_makes_the_command_write_to_it`.
