# A script starts late after a `Prolog`

**Found by.** An independent test of the Slurm integration.

**Symptom.** The request was `granted` at once, and the script started 5 s after the deadline.

**Cause.** Slurm checks `--deadline` when it allocates nodes, and lists a job as running during its `Prolog`.

**Fix.** A request is `granted` once the wrapper has claimed the start, which checks the time. See [the
wrapper](slurm-script-runs-twice-after-controller-crash.md).

**Cost.** The answer comes after the job's launch, not after its allocation.

**Tests.** `tests/reproductions/slurm/script_starts_late_after_prolog.py`. `tests/slurm/test_scripts.py`.
