# A call succeeds although its process is killed

**Found by.** An independent test of the clients and connectors, as a lead.

**Symptom.** A call that left a non-daemon `multiprocessing.Process` succeeded, and the process's file was never
written.

**Cause.** The worker ran the `atexit` handlers, one of which joins such processes, only if the call had left a thread.

**Fix.** It also runs them if `multiprocessing` has an active child.

**Cost.** The call waits for the process, and raises `TimeoutError` after 30 s. A `subprocess.Popen` that is left is
still killed, as a task's background process is.

**Test.** `test_success_waits_for_non_daemon_processes` in `tests/functions/test_call_state.py`.
