# Scripts that wait for `--start-after` starve the bridge

**Found by.** An independent test of the operator's tools.

**Symptom.** With about ten of them, the bridge listed no job and added no holder.

**Cause.** Each has its requirements read in every poll interval, and those reads preceded all other calls.

**Fix.** Repeated reads take turns with other calls. Cost: with many such scripts, those with the latest deadlines are read less often.

**Tests.** `tests/reproductions/slurm/announced_scripts_starve_bridge.py`.
