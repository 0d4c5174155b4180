# A forked child hung in its first call

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** 5 of 953 children hung for ever, beside four threads that used the same `Client`.
- **Cause:** The fork happened while another thread held a global lock of OpenSSL, in a call or at its own exit.
- **Fix:** A fork waits until no thread of the blocking client is inside OpenSSL, and until the kernel has ended those that are
  exiting. The sockets wait for their peer outside OpenSSL, so that takes no round trip. The lock of a login's renewal is now one
  for each process.
- **Rejected:** Threads that never exit would make each program multi-threaded for good, and end an `Executor`'s worker after each
  call that uses a client. A lock could be held by a daemon thread that the interpreter's exit has halted.
- **Cost:** Two `ioctl` calls and a `poll` in Python for each TLS operation. The fork goes ahead after 5 s. The threads of other
  libraries, and an `AsyncClient` on another thread, are not covered.
- **Result:** None of 4,576 children hung. In three alternating runs on a loaded host, `get_status` took 1.3, 1.4 and 1.1 ms of CPU time,
  and 1.0, 1.2 and 1.3 ms before.
- **Tests:** `tests/client/test_fork_safety.py`.
