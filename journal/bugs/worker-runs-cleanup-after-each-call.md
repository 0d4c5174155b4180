# A module's `atexit` cleanup deletes the files of successful calls

- **Status:** Open.
- **Found by:** An independent test of [the fix that runs such handlers](call-loses-atexit-and-socket-data.md).
- **Symptom:** A module creates a shared scratch directory and registers its deletion. Three calls succeeded, and the caller found none
  of their files. Release 0.5.0 and a forked `ProcessPoolExecutor` keep them.
- **Cause:** The worker imports the module, and so ends normally after each call.
- **Not built:** Skipping a handler that the caller has registered too loses the buffered rows again. Running it only if the call has
  changed its module's variables misses a buffer in another module or in C. Failing the call, as for an open file, would exclude both
  silent results, but refuses every module with a handler.
- **Test:** `tests/reproductions/clients/worker_runs_modules_cleanup_after_each_call.py`.
