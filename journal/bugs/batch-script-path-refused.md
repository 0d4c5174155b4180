# A batch script in /tmp was refused as a hidden argument

**Found by.** An independent test of the check of path arguments, which had caused it.

**Symptom.** A job whose script was in a private directory failed with exit code 127, and such a request was rejected, if the node's machine had that entry.

**Cause.** The client sends the script's content, but its path stayed an argument of the command.

**Fix.** The command has only the file's name. The script's own arguments are still checked.

**Cost.** A run's `command` no longer shows the script's directory.

**Test.** `test_site_refuses_private_directories_through_each_interface` in `tests/agent/test_private_directories.py`.
