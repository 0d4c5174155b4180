# Four hung result directories stop every publication

**Found by.** An independent test of tasks.

**Symptom.** While four directories on one file system hung, nothing was published on a sound one, and submissions to it
were rejected.

**Cause.** One process served all directories in turn, and none was started while four hung.

**Fix.** Each mount point has its own process and its own limit, and directories are served concurrently.

**Cost.** One idle process for each file system that a pilot has used.

**Tests.** `tests/reproductions/tasks/hung_result_directories_block_others.py`.
