# A deleted pilot's failed attempt is published as a new task's result

**Found by.** An independent test of the core.

**Symptom.** A workflow ran again under the same names on a node without the mount. The task succeeded, and `DIR/1` had
the former queue's partial file.

**Cause.** `PILOT/ID.ATTEMPT` repeats in a later queue, and any existing `DIR/ID` counted as the attempt's own
publication.

**Fix.** The node creates an empty file with the epoch in its name beside the attempt's directory, and checks it at the
exit. The pilot publishes only if it sees that marker, and deletes it after the success is committed. A unique directory
name was rejected: agents of 0.4.0 sync the old name, and it would not identify an existing `DIR/ID`.

**Cost.** Four more metadata calls for each result, and an empty file for each failed attempt. Attempts on an agent of
0.4.0 have no marker, and keep the old check.

**Tests.** `tests/reproductions/tasks/former_attempt_published_as_success.py` and
`test_existing_result_counts_as_published_only_with_the_marker_of_the_attempt`.
