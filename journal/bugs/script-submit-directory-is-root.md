# An urgent script has `SLURM_SUBMIT_DIR=/`

- **Found by** an independent test of recent fixes.
- **Symptom.** A script that changes to that directory ran in `/`.
- **Cause.** The bridge runs sbatch there.
- **Fix.** The wrapper sets the variable to the request's working directory.
- **Cost.** None.
- **Test.** `tests/reproductions/slurm/script_submit_directory_is_root.py`.
