# The reader of a named pipe is killed once it has closed its input

**Found by.** An independent test of the core.

**Symptom.** A background program read a named pipe, closed it and computed. The script did not wait for it. The task
succeeded with an empty result.

**Cause.** When the main process exits, the program holds no pipe, so it is killed like any other leftover.

**Open.** At that time /proc shows no difference between it and a daemon. A wait for every leftover would delay each task
that leaves one by 10 s, and a failure would break the scripts that rely on the documented kill. The script needs `wait`.

**Failed attempt.** Every orphan counted as a filter. Eight cases of `tests/agent/test_output_filters.py` then failed: tasks
that leave a daemon took 10 s longer and reported complete output as incomplete, and filters did not finish while a daemon
held their pipe.

**Test.** `tests/reproductions/tasks/fifo_reader_killed_after_its_input_ends.py`, which is expected to fail.
