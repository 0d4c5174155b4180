# An urgent script runs twice

**Found by.** An independent test of the Slurm integration.

**Symptom.** `slurmctld` crashed just after the start, returned with the job held, and the bridge released it again.

**Cause.** Slurm's listing was the only record of the start, and Slurm saves it every 5 s.

**Fix.** The bridge submits a wrapper with the script's `#SBATCH` lines. The wrapper renames a file in
`output_directory/scripts/KEY/` before it starts the script, and again after its exit. The bridge refuses by renaming
the same file, so exactly one of them wins. The wrapper is Python, because `sh` drops exported functions and makes a
background command ignore SIGINT. If Slurm has lost the start and the script has recorded no exit, the request fails
with an unknown outcome. The key now includes the store's generation, because a restore repeats sequence numbers.

**Cost.** One Python start for each script. The user must reach `output_directory` and the bridge's Python. A hung
`output_directory` stops the bridge. A signal to all of the job's processes reaches the script twice, because the
wrapper must forward those of `--signal=B:`.

**Tests.** `tests/reproductions/slurm/script_runs_twice_after_controller_crash.py`. `tests/slurm/test_scripts.py`.
