# An array script succeeds with one element

**Found by.** An independent test of the Slurm integration.

**Symptom.** The other elements were cancelled without a message.

**Cause.** The bridge took the first element for the request's job, and the rest for orphans.

**Fix.** A script with `--array` is refused before its submission. So are `hetjob`, and `--wait`, which would block the
bridge in `sbatch`.

**Tests.** `tests/reproductions/slurm/script_array_succeeds_with_one_element.py`. `tests/slurm/test_scripts.py`.
