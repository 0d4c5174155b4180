# An urgent script's node list is ignored

**Found by.** An independent test of the clients and connectors.

**Symptom.** A script with `#SBATCH --nodelist=n2` succeeded on n3.

**Cause.** The bridge overwrites `ReqNodeList` with the scheduler's choice.

**Fix.** `--nodelist` and `--nodefile` are rejected before the job is submitted. The scheduler can exclude nodes for a
script, but cannot require one.

**Cost.** Such a script must use `--exclude` or a feature.

**Test.** `tests/slurm/test_script_options.py`, `tests/reproductions/slurm/script_node_list_is_ignored.py`.
