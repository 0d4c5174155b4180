# A script loses `--env` or its `--chdir`

**Found by.** An independent test of the Slurm integration.

**Symptom.** It succeeded without its variable under `--export=NONE`, and in the client's directory despite `#SBATCH
--chdir`.

**Cause.** `sbatch` discards the file of variables under that line, and the bridge's own `--chdir` overrode the
script's.

**Fix.** With an `--export` line, the wrapper sets the `--env` variables. With a `--chdir` line, the bridge passes none,
and runs `sbatch` in the request's directory.

**Tests.** `tests/reproductions/slurm/script_options_silently_dropped.py`. `tests/slurm/test_scripts.py`.
