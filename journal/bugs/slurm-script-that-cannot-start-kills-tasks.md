# Tasks are killed for a script that cannot start

**Found by.** An independent test of the operator's tools.

**Symptom.** A script with `--begin`, a missing interpreter or a missing `--output` directory took a node from a pilot, and never ran.

**Cause.** Nothing checked them before the reclaim.

**Fix.** `--begin` and `#PBS -a` are refused. The other two are **open**, and no change was tried. A check on the bridge's host would
refuse valid scripts, because the nodes can have other files, and later releases of Slurm create the directory. The check of a
program on the nodes runs in the scheduler, which does not read the script.

**Tests.** `tests/slurm/test_scripts.py`. Expected to fail: `tests/reproductions/slurm/script_that_cannot_start_kills_tasks.py`.
