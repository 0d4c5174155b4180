# An orphan that is still exiting repeats a finished task

**Found by.** An independent check of clients' requests against the promises.

**Symptom.** A task without a filter killed its 4 GiB helper and exited with 0. After an urgent request, it ran again.

**Cause.** A kill changed the outcome whenever the wait for filters was open, which any exiting or starting orphan keeps it.

**Fix.** It changes the outcome only if it meets a filter: an orphan that is one, a child of an exiting orphan that is
one, or a starting process that already holds a pipe's read end.

**Cost.** A reader that has not yet returned from opening its named pipe is not seen at that instant.

**Test.** `tests/reproductions/tasks/exiting_orphan_repeats_finished_task.py`, `tests/agent/test_output_filters.py`.
