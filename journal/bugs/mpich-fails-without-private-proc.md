# MPICH's `mpirun` fails without a private `/proc`

**Found by.** An independent attempt to break the fixes of runs and notices.

**Symptom.** Where mounts are forbidden, every run on several nodes failed.

**Cause.** The remote shell looked up its parent's pid, as its own namespace numbers it, in the machine's `/proc`.

**Fix.** It reads the parent's pid from that `/proc`.

**Cost.** None.

**Test.** `tests/reproductions/runs/mpich_fails_without_private_proc.py`.
