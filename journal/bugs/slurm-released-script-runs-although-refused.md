# A script runs early if its user releases the held job

**Found by.** An independent test of the operator's tools.

**Symptom.** After `scontrol release`, the script ran before its `--start-after`, and the request was `refused`.

**Cause.** The wrapper needed only the state `pending`, which exists from the submission on.

**Fix.** It also needs the file `permitted`, which the bridge creates just before its own release.

**Tests.** `tests/reproductions/slurm/released_script_runs_although_refused.py`.
