# After a restart of the pilot's process, a brief loss of a used directory failed the queued tasks

- **Found by** an independent test of the core.
- **Symptom.** With their working directory absent for 15 s, all queued tasks failed at their 6th start.
- **Cause.** Only the process's memory knew the directories in which attempts had started.
- **Fix.** The queue derives them from its recorded attempts, also from lost ones, and a snapshot stores their hashes.
- **Cost.** A new field with up to 50 KB in each snapshot. A snapshot of an earlier release has none, so only later attempts count. A misspelled directory of a lost attempt takes 20 starts to fail.
- **Tests.** `tests/reproductions/tasks/restart_forgets_working_directory.py`, `tests/pilot/test_node_faults.py`, `tests/pilot/test_snapshots.py`.
