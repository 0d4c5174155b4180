# A script on a hung file system blocks other scripts

**Found by.** An independent test of the operator's tools.

**Symptom.** A feasible script on a healthy file system was refused at its deadline.

**Cause.** The bridge read each script in its only thread, twice for up to 20 s.

**Fix.** The read runs in a thread. The bridge waits 0.5 s for it, and then serves other requests between its checks. A script with
`#SBATCH --chdir` whose working directory alone hangs can still block it; that was read in the code, and not tried.

**Tests.** `tests/reproductions/slurm/hung_script_path_blocks_other_scripts.py`.
