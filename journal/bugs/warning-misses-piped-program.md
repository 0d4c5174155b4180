# A walltime's warning missed a program that was piped into `gzip`

**Found by.** An independent test of recent fixes.

**Symptom.** In `trap checkpoint TERM; simulate | gzip`, `gzip` died at the warning, `simulate` ran on, and the trap never ran.

**Cause.** [The writers of a handler's input](walltime-warning-truncates-input.md) were spared for good, even if the handler died.

**Fix.** A spared writer gets the signal once all handlers whose input it writes have exited, unless it has closed its
pipe. Without that exception, a writer was killed in the work that followed its output.

**Cost.** A reader that handles the signal and continues keeps its input, so the shell's trap waits for the end of that
pipeline. `dd` and `xz` are [exceptions](warning-misses-program-piped-to-dd.md).

**Tests.** `tests/reproductions/scheduler/walltime_warning_misses_piped_program.py`, `tests/agent/test_notice.py`.
