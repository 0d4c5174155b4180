# A warning's USR1 killed the reader behind `xz`

**Found by.** An independent test of recent fixes.

**Symptom.** With `--signal USR1`, `solver | xz | split` lost its whole output, including the checkpoint.

**Cause.** `xz` [counted as a program that dies](warning-kills-gzip-that-feeds-a-program.md) of each signal that it catches, so its
reader was not spared. At USR1 and ALRM it only prints its progress.

**Fix.** With those two signals, the readers of `xz` and `dd` are spared like those of a handler, also at a reclaim.

**Test.** `tests/reproductions/scheduler/warning_kills_reader_behind_xz.py`.
