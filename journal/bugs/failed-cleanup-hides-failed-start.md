# A failed cleanup hides the cause of a failed `local up`

**Found by.** An independent test, as a lead.

**Symptom.** The error named a directory that could not be deleted, and not the invalid setting that had failed the start.

**Cause.** The cleanup ran in the exception handler, and its own exception replaced the first.

**Fix.** A failure of the cleanup is logged, and the error of the start is raised. The next start deletes the remaining files.

**Cost.** None.

**Test.** `test_failed_cleanup_does_not_hide_the_cause_of_a_failed_first_start` in `tests/local/test_local_command.py`.
