# A new result directory in /tmp is lost

**Found by.** An independent test of the task queue.

**Symptom.** Tasks succeeded, and their results were deleted with the grant.

**Cause.** The task's `mkdir -p` created the directory in the private `/tmp`.

**Fix.** A local cluster shows the machine's `/tmp`. On a site, the start fails with the cause if the result directory
is private. See [script-output-under-tmp-is-lost.md](script-output-under-tmp-is-lost.md) for the mechanism and its cost.

**Tests.** `tests/reproductions/tasks/new_result_directory_in_tmp_is_lost.py`. In
`tests/agent/test_private_directories.py`: `test_private_result_directory_fails_the_start`.
