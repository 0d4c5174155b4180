# `slurm exec` stops early after a suspension

**Found by.** An independent test of the Slurm integration.

**Symptom.** It exited with 124 at the resumption, with almost its whole time limit left.

**Cause.** The time of the shutdown was computed before the suspension, which moves the limit.

**Fix.** SIGCONT makes it read the limit again.

**Tests.** `tests/reproductions/slurm/exec_stops_early_after_suspension.py`.
