# A moved result blocks its dependents after a restart

**Found by.** An independent test of the core.

**Symptom.** With a former queue's `1.2` in the staging directory and `DIR/1` moved away, dependents of task 1 never
started, and waits failed. A lead from the same test: one staging directory that could not be listed held all
dependents.

**Cause.** Any directory `ID.N` counted as an unpublished success, and the fix for lost mounts had made its absence a
lasting error. Each incarnation listed all recent staging directories, although only log formats 1 to 3 can have an
unpublished success.

**Fix.** A recorded success whose own directory is not staged needs nothing. Only the list of an earlier release is
searched, and it is deleted once its successes are published.

**Cost.** After an upgrade, a directory of that list which cannot be listed still holds the dependents of earlier
successes.

**Tests.** `tests/reproductions/tasks/moved_result_blocks_dependents.py` and
`test_failed_listing_holds_no_dependent_of_a_published_success`.
