# The manual's trap for monitors destroyed checkpoints

**Found by.** An independent test of everyday use.

**Symptom.** With `trap 'kill $(jobs -p)' EXIT`, bash killed the program that was writing its checkpoint. In dash the trap killed
nothing, and under `set -e` it failed a script whose monitor had ended.

**Cause.** The notice makes bash run its `EXIT` trap at once, and `jobs -p` then lists the program in the foreground too.

**Fix.** The manual and the changelog kill the monitor by its pid, and ignore an error.

**Cost.** None.

**Tests.** `test_documented_trap_kills_only_the_monitor` in `tests/agent/test_signal_targets.py` reads the trap from the manual.
