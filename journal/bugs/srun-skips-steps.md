# A script succeeds without steps that Slurm would have run

**Found by.** An independent test of batch scripts.

**Symptom.** No `srun` started after `rm -rf "$TMPDIR"/*`. `srun a.out` and `-w FILE` started nothing, and `-x FILE` excluded nothing. Each script
went on, and succeeded.

**Cause.** The table of steps and the script's pid were ordinary files in `TMPDIR`. Slurm's search of the working directory and its host files were
missing.

**Fix.** The directory is hidden, and is created again if need be. The pid is a variable, and any other failure of the table kills the script. `srun`
has both of Slurm's rules. If a script deletes the hidden directory too, its later steps count from 0 again, and do not wait for those that still run.

**Test.** `test_srun_finds_files_and_variables_as_in_slurm_and_outlasts_a_cleanup` in `tests/sbatch/test_scripts.py`.
