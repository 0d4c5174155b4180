# A holder's end discards finished tasks

**Found by.** An independent test of the Slurm integration.

**Symptom.** Two tasks had exited with 0, and ran again because an urgent script took their node while their output was
being synced.

**Cause.** A clean node's holder was cancelled although its agent had outcomes that it could not send yet.

**Fix.** A holder reports such results. The bridge releases the job only once they are synced, or half of
`transfer_margin_s` before the deadline. A holder that is released waits for them until its time limit.

**Cost.** A slow file system delays an urgent script. After that bound, the request's deadline takes precedence and the
tasks run again, as after the loss of their node. One field in an agent's report.

**Tests.** `tests/reproductions/slurm/holder_end_discards_unsaved_output.py`.
