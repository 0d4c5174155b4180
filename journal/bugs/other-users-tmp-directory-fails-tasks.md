# Another user's directory in /tmp fails tasks

**Found by.** An independent test of the clients.

**Symptom.** A script that created `/tmp/cache` got exit code 74 if the machine had another user's directory of that
name with mode 0700. Later tasks got `EACCES`.

**Cause.** The device number of `statx` was compared with an `st_dev`, which has another encoding, so every directory
counted as a mount point.

**Fix.** Both numbers come from `statx`. The mistake had masked two lost writes, which are now conflicts by rule: into
another user's sticky directory, and into a writable directory at any depth below one that is not. X11's socket
directories are exempt.

**Tests.** `tests/reproductions/access/other_users_tmp_directory_fails_tasks.py`. In
`tests/agent/test_private_directories.py`: `test_write_below_another_users_directory_fails_if_the_machine_permits_it`.
