# A script with `#PBS -t` succeeds with one element

**Found by.** An independent test of the operator's tools.

**Symptom.** The request was `succeeded` after one of three array elements.

**Cause.** sbatch also applies `#PBS` lines, and only `#SBATCH --array` was refused.

**Fix.** `#PBS -t` and `-J` are refused.

**Tests.** `tests/reproductions/slurm/script_with_pbs_array_runs_one_element.py`.
