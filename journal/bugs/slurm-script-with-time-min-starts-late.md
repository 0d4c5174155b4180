# A script with `--time-min` starts late

**Found by.** An independent test of the Slurm integration.

**Symptom.** With the bridge paused, it started 10 s after the deadline.

**Cause.** Slurm subtracts the minimum time from `--deadline`.

**Fix.** The bridge sets `--time-min` to the time limit, and the wrapper checks the time. See [the
wrapper](slurm-script-runs-twice-after-controller-crash.md).

**Tests.** `tests/reproductions/slurm/script_with_time_min_starts_late.py`.
