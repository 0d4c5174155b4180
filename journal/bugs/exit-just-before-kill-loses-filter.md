# An exit just before the kill is a success without its filter

**Found by.** A reading of the code.

**Symptom.** A main process exited with 0 while a reclaim was about to kill it. The attempt succeeded, although its `tee` or
`gzip` was killed.

**Cause.** The init looked for filters only if the main process was exiting, and sent SIGKILL afterwards.

**Fix.** It sends SIGKILL first, which decides the exit status, and then looks for the filters of a process that had exited with 0.
Before Linux 5.17, /proc shows that status late, so the pending signal tells a killed process from one that has exited.

**Cost.** One more read of /proc for each killed attempt. If a thread other than the first calls `exit` in that same instant,
the attempt counts as killed.

**Tests.** `tests/agent/test_output_filters.py`. The behaviour of older kernels is only simulated.
