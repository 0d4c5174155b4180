# The shutdown of `slurm exec` fails tasks

**Found by.** An independent test of the Slurm integration.

**Symptom.** Tasks that used a server of the user's script were `failed` for good at `--margin`.

**Cause.** The script's process group got SIGTERM while the pilot still ran tasks.

**Fix.** The nodes are drained first, and the script is signalled once they are empty. The pilots stop only afterwards,
so the script does not continue past its `task wait`. A pilot with a loan is stopped in the first step, because a drain
ends no loan. An earlier attempt stopped the pilots first and suspended the script; its reproduction gave no verdict.

**Tests.** `tests/reproductions/slurm/exec_margin_fails_unfinished_tasks.py`.
