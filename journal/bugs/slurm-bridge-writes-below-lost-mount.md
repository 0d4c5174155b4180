# The bridge writes into an empty mount point

**Found by.** An independent test of the operator's tools.

**Symptom.** Saved logs then read as empty on that machine, and tasks were killed for scripts that could not start.

**Cause.** `holders/` and `scripts/` were created without a check of the markers, and any entry makes a directory count as mounted.

**Fix.** The bridge waits for the mount at its start, and checks it before it uses `scripts/`. Cost: meanwhile it manages no holder.

**Tests.** `tests/reproductions/slurm/bridge_writes_below_lost_mount.py`.
