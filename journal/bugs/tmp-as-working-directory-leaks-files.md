# A job that is submitted from /tmp leaks its files

**Found by.** An independent test of access control.

**Symptom.** The next owner read the former one's file, and could not create its own.

**Cause.** Such a working directory was a mount of the machine's whole directory.

**Fix.** It is the private directory. Relative arguments mount the existing entries that they name.

**Cost.** A new file in that working directory is temporary. The command fails if an argument names it.

**Tests.** `tests/reproductions/access/tmp_as_working_directory_leaks_files.py`. In
`tests/agent/test_private_directories.py`: `test_private_working_directory_leaks_nothing_and_fails_a_named_output`.
