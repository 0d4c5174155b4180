# A step succeeded although a notice had killed its background work

**Found by.** An independent test of the wait for leftover processes.

**Symptom.** `job exec` exited with 0, and its result was missing, when a cancellation or the walltime's warning came during the step's wait.

**Cause.** The step server recorded only the signals that a client had forwarded. A notice goes from the supervisor directly to each process.

**Fix.** The server gets the notice before its steps' processes, and records it like a forwarded signal. If it would be the only recipient, as with the
target `main`, the supervisor omits it.

**Cost.** Under `handlers`, a notice for another step's handler also fails a waiting step that it has not reached.

**Limit.** A notice between the exit of the step's main process and the server's first listing of its leftovers is still missed.

**Test.** `test_warning_fails_a_waiting_step_only_if_it_reaches_its_leftovers` in `tests/cluster/test_warnings.py`.
