# A task in a drop box never finishes

**Found by.** An independent test of the core.

**Symptom.** With a result directory of mode 1733, `DIR/1` was published, and the task stayed `running`. A lead from the
same test: so did a task whose rename failed for good.

**Cause.** The sync of `DIR` needs to open it. Only a missing directory had a timeout.

**Fix.** Without read permission the publisher syncs the file system. A rename that is refused for 2 minutes, as with
ENOTEMPTY or EACCES, fails the attempt. A full or failing file system is still awaited.

**Cost.** `syncfs` is slower than the sync of one directory.

**Tests.** `tests/reproductions/access/unreadable_result_directory_never_finishes.py` and
`test_refused_rename_fails_the_attempt_at_the_timeout`.
