# A holder's end discards finished tasks

**Found by.** An independent test of the Slurm integration.

**Symptom.** Two tasks had exited with 0, and ran again because an urgent script took their node while their output was
being synced.

**Cause.** A clean node's holder was cancelled although its agent had outcomes that it could not send yet.

**Fix.** A holder reports such results. The bridge releases the job only once they are synced, or half of
`transfer_margin_s` before the deadline. A holder that is released waits for them until its time limit.

**Cost.** A slow file system delays an urgent script. After that bound, the request's deadline takes precedence and the
tasks run again, as after the loss of their node. One field in an agent's report.

**Open.** A sync that outlasts that bound. The output then exists only in a job that must end for the script to start.

**Failed attempt.** A wait without the bound. On a real Slurm, the hung sync made a feasible urgent request end as `refused`
at its deadline of 60 s.

**Not built.** A success that is reported before the sync loses its output for good. A spool that
outlives the holder needs another holder on that node, which Slurm may never start.

**Tests.** `tests/reproductions/slurm/holder_end_discards_unsaved_output.py`, and an expected failure in
`tests/slurm/check_transfers.py`.
