# A call lost the rows in the buffer of a pipe

- **Found by:** An independent test of the clients and connectors, as a lead.
- **Symptom:** A call wrote to a FIFO, or to the input of a child that it kept. It succeeded, and the reader got nothing.
- **Cause:** The worker flushed only regular files.
- **Fix:** It also flushes pipes, in a thread. A broken FIFO fails the call, but a broken anonymous pipe does not, because
  the call may have terminated its child.
- **Cost:** A call whose pipe stays full raises `TimeoutError` after 30 s. A socket's buffer is still not flushed.
- **Tests:** `tests/functions/test_open_files.py`.
