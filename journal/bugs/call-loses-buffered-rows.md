# Calls lost the rows in the buffer of an open file

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Each future had its value, and a file that a module or an idle thread kept open was empty.
- **Cause:** An idle worker ends by SIGKILL, and one with an idle thread by `os._exit`. Neither flushes a file.
- **Fix:** Before its result, a worker flushes the file objects of its writable regular files, and a failed flush fails
  the call. It searches the heap for them only when those descriptors have changed. Two designs were rejected without a
  trial. An exit after each such call would truncate a file of mode `w` at the next call, and would end the worker of
  everyone who logs to a file. A flush at the worker's end cannot run in a reclaim without notice.
- **Cost:** One listing of the descriptors for each call. Still open: what only `close` or an `atexit` handler writes,
  such as the end of a gzip file or the records of a `MemoryHandler`, and the buffers of C libraries.
  An independent test found calls 6 times slower if each leaves a new log file open with pandas imported, because each
  then searches the heap. `call-loses-compressed-rows.md` has a later fix for compressors and `MemoryHandler`.
- **Tests:** `tests/reproductions/clients/call_loses_buffered_rows.py`,
  `tests/reproductions/clients/idle_writer_thread_loses_rows.py`, `tests/functions/test_open_files.py`.
