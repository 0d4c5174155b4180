# The saved output of a lost attempt read as empty

**Found by.** An independent test of tasks.

**Symptom.** After its agent was killed, `task logs --attempt 1` printed none of 100,000 saved bytes, with exit code 0,
and a purge left the file.

**Cause.** The pilot, and an agent whose init had died, made an outcome that named no file.

**Fix.** Such an outcome names both files, and says that the output is incomplete. `logs` returns what exists and then
that notice, and a purge deletes the files.

**Cost.** About 250 more bytes for each lost attempt in the queue's log. Attempts that earlier releases recorded as lost
still name no file, nor does one whose start its pilot had not yet recorded. `pilot delete` removes those files.

**Tests.** `tests/reproductions/tasks/lost_attempt_output_disappears.py`, `tests/pilot/test_unsaved_outcomes.py`.

The fault simulator rejected every output file in a purge, because its attempts write none. It now accepts exactly those
of a purged attempt without an exit code.
