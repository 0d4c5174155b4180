# A lost mount of the working directory failed a task in 8 s

**Found by** a reading of the manual.

**Cause.** A missing working directory is usually misspelled, so its limit is 6 attempts instead of 20.

**Fix.** The dispatcher remembers the directories in which attempts have started. It records a later absence of one as an ordinary `node_error`, which a task survives for about 12 minutes. A new incarnation of the pilot starts without that evidence.

One case stays open: without `retries`, the tasks that reveal a broken node fail. Their exit code is all that the pilot sees, so only a second attempt could tell the node's fault from the task's, and `retries=0` forbids one.

**Cost.** A task whose working directory was deleted after its use now fails after 12 minutes.

**Tests.** `test_task_outlasts_a_lost_mount_of_a_working_directory_that_has_existed`, and `test_without_retries_only_the_tasks_that_reveal_a_broken_node_fail`, in `tests/pilot/test_node_faults.py`. The test of a misspelled directory there had the same directory for its sound tasks, and now has another.
