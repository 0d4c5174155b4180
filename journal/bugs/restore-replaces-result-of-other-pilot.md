# After a restore, a task replaces another pilot's result

**Found by.** An independent test of the operator's tools.

**Symptom.** Task 1 of a second pilot moved `DIR/1` of the first away, and both tasks were `succeeded`.

**Cause.** A task from before a restore took any `DIR/ID` for its own undone success.

**Fix.** Each queue's first attempt leaves a file `.queue-ID` in its staging directory. The task moves `DIR/ID` aside only
if `DIR` has no other staging directory, its own has no other such file, and the result's `st_ctime` does not precede
its own file. Otherwise it fails, and says that the result may be another pilot's.

**Failed attempt.** The first fix compared the result's `st_ctime` with the modification times of the other staging
directories. A later independent test showed that a `chmod -R` of the result defeated it.

**Cost.** One lookup for each attempt. A restored task fails on its own result if another pilot has ever used `DIR`, or if
release 0.4.0 has published it; the user moves it away and resubmits. Two unit tests that expected a replacement beside
another queue's files now expect that failure.

**Open.** A foreign result is still moved to `.attempts-PILOT/before-restore-ID.EPOCH` if its pilot has left no trace
(a deleted staging directory, or a namesake under release 0.4.0) and it has changed since this queue's first attempt,
unless its extended attribute names another queue. That now always fails the task, also one that has copied the attribute
into its own result with `cp -a`. A missing attribute proves nothing: NFSv3 has none, and a task may create its directory anew.

**Tests.** `tests/reproductions/operations/restore_replaces_result_of_other_pilot.py` and
`restore_replaces_result_after_chmod.py`, `tests/agent/test_attempt_directory.py`.
