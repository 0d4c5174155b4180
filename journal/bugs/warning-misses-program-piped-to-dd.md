# A warning's USR1 missed a program that was piped into `dd`

**Found by.** An independent test of recent fixes.

**Symptom.** In `trap checkpoint USR1; simulate | dd of=log`, the program ran until the walltime, and the trap never ran.

**Cause.** `dd` catches USR1 only to print statistics. It counted as a handler, so its writer was spared until it would exit.

**Fix.** The writers of `dd` and `xz` get the signal, unless the pipeline continues to a handler.

**Open.** `dd` then exits with 0, so without `set -o pipefail` the run can succeed on a part of its input. Sparing the writer was
the failed attempt: it caused this bug. The two pipelines look the same in /proc.

**Unchanged.** In `while read line; do ...; done < <(simulate)` under a trap, the loop continues after the warning. The trap runs in
time and can end it. Ending the writer would let every such loop succeed on a part of its input.

**Tests.** `warning_misses_program_piped_to_dd.py` and, expected to fail, `warning_truncates_input_of_dd.py`, both in
`tests/reproductions/scheduler`.
