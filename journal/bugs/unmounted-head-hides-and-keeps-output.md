# A head machine without the mount hides a log, and a purge keeps the files

**Found by.** An independent test of the core.

**Symptom.** `urgent logs` printed nothing with exit code 0, and `task purge` succeeded and left the output.

**Cause.** Both took ENOENT for "never written" or "already deleted". Only writers looked at the markers.

**Fix.** An absence counts only if `output_directory` has data or the markers of most schedulers. Otherwise the call
fails and names the mount. `pilot delete` still leaves the files if the leader lacks the mount.

**Cost.** One listing for each absent file.

**Tests.** `tests/reproductions/tasks/unmounted_head_hides_and_keeps_output.py`.
