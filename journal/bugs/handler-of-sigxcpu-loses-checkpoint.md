# No gfortran program before `| tee` saved a checkpoint

**Found by.** An independent test of everyday use.

**Symptom.** The `tee` got the notice, and the program died of SIGPIPE.

**Cause.** A process that caught SIGXCPU and not SIGCHLD was taken for a filter such as `gzip`, which only cleans up. The runtime
of gfortran has the same mask.

**Fix.** Those filters are recognized by their three names again, as in 0.5.0.

**Cost.** One `readlink` for each process.

**Tests.** The case `handler_of_sigxcpu` in `tests/agent/test_signal_targets.py`.
