# A successful script is reported as failed

**Found by.** An independent test of the Slurm integration.

**Symptom.** Slurm purged the job before the bridge's next listing.

**Cause.** `squeue` was the only source of the outcome.

**Fix.** The script's exit is recorded in a file. See [the wrapper](slurm-script-runs-twice-after-controller-crash.md).
An exit with 0 after SIGTERM is not recorded, because only Slurm knows whether it was ending the job.

**Tests.** `tests/reproductions/slurm/successful_script_reported_as_failed.py`. `tests/slurm/test_scripts.py`.
