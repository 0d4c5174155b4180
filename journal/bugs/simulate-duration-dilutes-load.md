# `simulate --duration` dilutes the load

**Found by.** An independent test of everyday use.

**Symptom.** A trace with a load of 80% was reported as 17%.

**Cause.** The longest job extended the measured period beyond the last arrival that `--duration` kept.

**Fix.** The period is at most `--duration`, and so is each job's share of the load.

**Tests.** `tests/reproductions/usage/simulate_duration_dilutes_load.py`.
