# A slow disk made a finished run's log read as empty and incomplete

**Found by.** `make test` on a machine with about 20 runnable processes for each core. Three tests failed.

**Symptom.** After `wait_for_urgent`, the log of `echo kept` had only the note that its copy was still in progress.
The same note hid a real quota error.

**Cause.** A rank's exit code waited only 2 s for the copy and sync of its log, as in 0.4.0.

**Fix.** It waits 10 s. A longer stall still gives the note. A wait without a limit was not tried, because a hung
`output_directory` would then keep a finished run's nodes until its walltime (TASK-14).

**Cost.** While `output_directory` hangs, a run ends, and frees its nodes, 10 s after its command instead of 2 s.
A revoke does not wait.

**Test.** `test_slow_log_is_complete_when_the_exit_code_is_reported` in `tests/agent/test_output.py`.
