# The input of a finished child slowed or killed a worker

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Each call that kept a finished child's open input was about 10 times slower. With the default action of
  SIGPIPE, the flush killed the worker.
- **Cause:** The fix of `call-loses-rows-in-pipe-buffer.md` searched the heap for each new pipe, and wrote to it.
- **Fix:** An anonymous pipe without a reader is skipped.
- **Cost:** A call that leaves a new pipe with a reader still causes the search.
- **Tests:** `test_pipe_of_a_terminated_child_does_not_fail_the_call` in `tests/functions/test_open_files.py`.
