# `NODELEASE_RSH` fails for ssh's options that have a value, and for the `--` that GNU parallel puts after the host

**Found by.** An independent test of the node.

**Symptom.** The option's value is taken for the node, with exit code 255, and `--` for the program, with 127. So `parallel --ssh $NODELEASE_RSH` runs
nothing.

**Cause.** `run_remote_shell` skips only the leading words that start with a dash (launch/remote_shell.py).

**Open.** No fix has been tried. `tests/reproductions/plain_use/remote_shell_rejects_ssh_options.py` has the steps, and is expected to fail.
