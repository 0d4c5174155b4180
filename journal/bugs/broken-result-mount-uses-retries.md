# The shell wrapper of a result directory failed tasks and changed their environment

**Found by** an independent test of the task queue. A broken mount failed 200 tasks within seconds, with exit code 1. Tasks also lost exported functions and variables such as `fit.energy`, and needed `rm` and `mkdir` on their `PATH`.

**Cause.** `/bin/sh -c` created the directory inside the attempt. Its exit code counted as the task's, and dash drops each variable whose name is no identifier.

**Fix.** The launch has a `ResultTarget`, with which the init omits the wrapper and creates the directory itself. An error there is a `node_error`. The wrapper stays in the stored task, because it is part of a key's content, and agents of 0.4.0 run it during an upgrade.

**Cost.** A script without a `#!` line no longer starts with `--result-directory`, as it never did without. The init corrects a new directory's mode afterwards, because its threads share one umask.

**Tests.** `tasks/broken_result_mount_uses_retries`, `tasks/result_directory_drops_variables`, `tests/agent/test_attempt_directory.py`, and the test of `PATH` in `tests/client/test_result_directories.py`.
