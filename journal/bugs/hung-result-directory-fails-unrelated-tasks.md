# A hung result directory blocked every start of its pilot

**Found by** an independent test of the task queue.

**Cause.** Each launch names the latest 8 result directories, and the init opened each before the start, without a timeout.

**Fix.** The launch marks those that are outside the ids of the task's dependencies as optional. The init waits at most 1 s for them, and skips one while an earlier open of it is overdue. Dropping them was rejected without a trial: on NFS, a task that reads a result without `after` would miss it.

**Cost.** The first starts after a hang are 1 s late. A dependent still waits for each directory whose ids surround or overlap those of its dependencies.

**Tests.** `tasks/hung_result_directory_fails_unrelated_tasks`.
