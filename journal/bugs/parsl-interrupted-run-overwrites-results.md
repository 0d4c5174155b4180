# An interrupted Parsl workflow overwrote the results of its next run

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After Ctrl-C, the queued apps ran beside those of the next run.
- **Cause:** Only `shutdown` cancelled them, and Parsl does not call it at the exit.
- **Fix:** A watchdog process reads each submission's key from a pipe before it is sent, and cancels the submissions at
  the pipe's end. An `atexit` handler was rejected, because it misses SIGTERM, SIGHUP and SIGKILL.
- **Cost:** One process for each executor. A workflow that exits without waiting loses its apps. See
  `parsl-apps-outlive-watchdog.md` for a watchdog that dies too, or cannot reach the pilot for 10 minutes.
- **Tests:** `tests/reproductions/clients/parsl_interrupted_run_overwrites_results.py`, `tests/peers/test_parsl.py`.
