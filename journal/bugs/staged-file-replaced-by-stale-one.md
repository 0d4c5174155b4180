# A staged file is replaced by another user's old one

**Found by.** An independent test of the clients.

**Symptom.** After `cp scan.h5 /tmp`, the next command's `cat /tmp/scan.h5` printed another user's file of the machine,
and both exited with 0.

**Cause.** The init accepted the private copy, because its owner cannot write the machine's file. It then renamed the
copy away for the command that named it.

**Fix.** Such a private entry stays. If the machine's is a directory that the owner can enter, the command may mean
either, so its start fails with the cause.

**Cost.** In that last case, each command that names the entry fails until the grant ends, or a script deletes the
private one.

**Tests.** `tests/reproductions/access/staged_file_replaced_by_stale_one.py`. In
`tests/agent/test_private_directories.py`: `test_staged_directory_is_not_replaced_by_another_users`.
