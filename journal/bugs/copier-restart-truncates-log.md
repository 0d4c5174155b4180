# A saved log fell to 0 bytes after its copier died

**Found by.** An independent test with faults.

**Symptom.** The saved log of a running job had 3,000,000 bytes, then 0, and was then written again.

**Cause.** The next copier truncated the target whenever the first segment was still staged.

**Fix.** It writes the same bytes in place, and truncates only a target that is longer than that segment, which cannot
be a copy of the stream.

**Cost.** One more open for each stream.

**Tests.** `tests/reproductions/faults/copier_restart_truncates_log.py`, `tests/agent/test_saved_output.py`.
