# A warning's SIGTERM killed the `gzip` that fed a program

**Found by.** An independent test of recent fixes.

**Symptom.** With the default signal, `exec program < <(gzip -dc rows.gz)` and `gzip -dc rows.gz | program` under a trap succeeded
with 345 of 600 rows.

**Cause.** `gzip`, `sort` and `xz` catch SIGTERM only to delete their files. They counted as handlers, so they got the signal
and their readers did not.

**Fix.** These three are known by their executable's name, and count as no handlers. So a reclaim's notice now also spares
the `gzip` that compresses a handler's checkpoint. A warning does not, because its exit code 0 would hide a writer's death.

**Open.** Any other writer that catches the signal and exits still looks like a handler. Its exit status goes to its parent,
and its reader may have exited before the init learns of its death. `set -o pipefail` fails such a pipeline.

**Tests.** `default_warning_truncates_handlers_input.py` and `warning_truncates_pipeline.py` in `tests/reproductions/scheduler`,
and `tests/agent/test_notice.py`, whose case for the open part is expected to fail.
