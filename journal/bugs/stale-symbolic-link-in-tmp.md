# A symbolic link in /tmp keeps its former target

**Found by.** An independent test of access control.

**Symptom.** After `ln -sfn`, tasks read and overwrote the former target.

**Cause.** The init copied the link once for each grant.

**Fix.** The init mounts the link itself, and compares every mounted entry with the machine's at each start.

**Tests.** `tests/reproductions/access/stale_symbolic_link_in_tmp.py`. In `tests/agent/test_private_directories.py`:
`test_link_has_its_current_target`.
