# A walltime's warning truncated the input from a named pipe

**Found by.** An independent test of recent fixes.

**Symptom.** `gzip -dc rows.gz >fifo & program <fifo` under a trap succeeded with 345 of 600 rows.

**Cause.** `gzip` catches SIGTERM and dies. It counted as a handler, so [its reader was spared](notice-kills-fifo-reader.md).

**Fix.** A warning spares no reader of a named pipe. The notice of a reclaim, whose exit code does not count, still does.

**Open.** So a warning again ends the reader through which a handler writes its checkpoint. Sparing it was the failed attempt:
/proc does not show whether a writer will survive its signal.

**Tests.** `tests/reproductions/scheduler/warning_truncates_named_pipe.py`, `tests/agent/test_notice.py`, whose case for the
open part is expected to fail.
