# Many temporary files make finished tasks run again

**Found by.** An independent test of the clients.

**Symptom.** With 200,000 files directly in `/dev/shm`, 8 tasks took 7.6 s to start, and finished 12 times after a
reclaim.

**Cause.** At each start and end, the init's event loop called `statx` for every private entry. The init was killed
before it had written the outcomes.

**Fix.** It reads the private and the machine's directory in turns, stops at the end of the shorter, and compares only
that one's names. The 8 tasks start in 0.1 s.

**Cost.** The comparison still blocks the init if both directories are large, in proportion to the smaller.

**Rejected.** inotify allows a user 128 instances by default, and a local cluster needs one for each node.

**Tests.** `tests/reproductions/tasks/many_temporary_files_repeat_finished_tasks.py`.
