# A module's `atexit` cleanup deletes the files of successful calls

- **Found by:** An independent test of [the fix that runs such handlers](call-loses-atexit-and-socket-data.md).
- **Symptom:** A module creates a shared scratch directory and registers its deletion. Three calls succeeded, and the caller found none
  of their files. Release 0.5.0 and a forked `ProcessPoolExecutor` keep them.
- **Cause:** The worker imports the module, and so ends normally after each call.
- **Fix:** That part of the earlier fix is undone: a handler that an import registers no longer ends the worker. One that a call registers
  still does. So a module that registers its flush at its import loses its rows, as in 0.5.0, which is a known issue. Deleting the files of the
  caller and of other calls is worse.
- **Not built:** Running the handler only if the call has changed its module's variables misses a buffer in another module or in C.
  Failing the call, as for an open file, would exclude both silent results, but refuses every module with a handler.
- **Tests:** `test_call_does_not_run_the_cleanup_that_an_import_has_registered` in `tests/functions/test_worker_exit.py`. The next test there is
  expected to fail.
