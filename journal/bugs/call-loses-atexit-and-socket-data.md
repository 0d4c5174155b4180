# A call succeeded with rows left to an `atexit` handler or in a socket's buffer

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Three calls succeeded, and none of their rows arrived.
- **Cause:** An idle worker is killed. It exited normally only after a call with threads or children, and the check for open files
  ignores sockets.
- **Fix:** A pending `atexit` handler ends the worker normally too, before the result counts. The worker flushes each writable
  `socket.makefile` after a call.
- **Rejected:** Counting every handler: `logging`, `weakref.finalize`, h5py, Matplotlib, Zarr and fsspec each register one, so
  hardly any worker would be reused. Running the handlers in a forked child after each call would write the earlier rows again.
  Failing on an open socket would refuse every cached connection.
- **Cost:** A call that registers a handler needs a new worker afterwards. The handlers of the
  standard library, of [an import](worker-runs-cleanup-after-each-call.md) and of an initializer still never run in a reused worker. Nothing shows from
  outside whether one holds data, and running it is the only test. A buffer above a socket's file, such as a compressor's or a C
  library's, is not seen.
- **Tests:** `tests/functions/test_worker_exit.py`, and `test_buffer_of_a_socket_is_flushed` in
  `tests/functions/test_open_files.py`.
