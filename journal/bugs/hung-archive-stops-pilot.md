# Reads of a hung archive stop a pilot

**Found by.** Independent tests of tasks and of the operator's tools.

**Symptom.** After a few reads of archived tasks, the pilot committed nothing.

**Cause.** The reads filled the event loop's default threads, which also compress large batches. The scheduler's event
archive used those threads too, without a timeout, and a process waits for them at its exit.

**Fix.** Each archive has bounded daemon threads of its own. A pilot keeps a segment in the store after 30 s, and a
query of archived events fails after 10 s.

**Cost.** A query fails if one read of the event archive takes more than 10 s.

**Tests.** `tests/reproductions/tasks/hung_archive_stops_pilot.py`,
`tests/reproductions/operations/hung_archive_stops_pilot.py` and `tests/scheduler/test_hung_archive.py`.
