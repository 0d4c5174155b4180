# A script's nodes are chosen without its `--gres`

**Found by.** An independent test of the Slurm integration.

**Symptom.** Tasks were killed on nodes without GPUs, and the job never started.

**Cause.** Nothing read the held job's requirements.

**Fix.** Before any kill, and at each poll until the commit, the bridge compares the held job with Slurm's nodes: state,
partition, GRES, features, CPUs, memory and `--exclude`. The scheduler stores the unsuitable names and the least node
count, and plans with them. A feature expression with brackets or counts excludes nothing.

**Cost.** Two `scontrol` calls before the reclaim and one before the release, and two fields in the request's record.

**Tests.** `tests/reproductions/slurm/script_node_requirements_ignored.py`. `tests/slurm/test_scripts.py`.
