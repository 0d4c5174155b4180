# The reader of a named pipe is killed once it has closed its input

**Found by.** An independent test of the core.

**Symptom.** A background program read a named pipe, closed it and computed. The script did not wait for it. The task
succeeded with an empty result.

**Cause.** When the main process exits, the program holds no pipe, so it is killed like any other leftover.

**Fix.** The kill is no longer silent for a task: the `reason` of a success names the programs that were killed. The note
travels in the outcome's existing `kill_reason`, so no format changes, and the output and the exit code stay as they are. The
note also names harmless helpers that have yet to exit.

**Open.** The program is still killed, and a run has no note: a rank's report has no field for one, and a line in the log
would change the output of each run that leaves a daemon. At that time /proc shows no difference between it and a daemon. A wait for every leftover would delay each task
that leaves one by 10 s, and a failure would break the scripts that rely on the documented kill. The script needs `wait`.

**Failed attempt.** Every orphan counted as a filter. Eight cases of `tests/agent/test_output_filters.py` then failed: tasks
that leave a daemon took 10 s longer and reported complete output as incomplete, and filters did not finish while a daemon
held their pipe.

**Tests.** `tests/reproductions/tasks/fifo_reader_killed_after_its_input_ends.py`, `tests/agent/test_output_filters.py`, whose
case for a rank is expected to fail.
