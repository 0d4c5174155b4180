# A task with hundreds of processes got its signal late

**Found by.** An independent test of recent fixes.

**Symptom.** A task with 384 children under `timeout` got its signal after 4 s, and had no time for a checkpoint.

**Cause.** The search for [the readers of named pipes](notice-kills-fifo-reader.md) made system calls for each pair of processes.

**Fix.** It indexes the descriptors by their target, and examines each once. That task gets its signal after 0.2 s.

**Test.** `tests/reproductions/tasks/many_processes_use_up_notice.py`.
