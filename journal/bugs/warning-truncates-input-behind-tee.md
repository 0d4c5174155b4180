# A warning killed the second reader of a spared `tee`

**Found by.** An independent test of recent fixes.

**Symptom.** With `--signal USR1`, `xz -dc rows.xz | tee >(md5sum) | program` under a trap succeeded with 263 of 600 rows.

**Cause.** `tee` was spared as the writer of a handler's input, but `md5sum` was not, so `tee` died of SIGPIPE.

**Fix.** With USR1, [everything behind `xz` is spared](warning-kills-reader-behind-xz.md).

**Open.** With another source or signal, `md5sum` still dies. The failed attempt spared the readers of every spared writer. Then
`source | tee >(program) | wc -l` succeeded on a part of its input if the program exited at the warning.

**Tests.** `tests/reproductions/scheduler/warning_truncates_input_behind_tee.py`, and `tests/agent/test_notice.py`, whose case for
the open part is expected to fail.
