# A SIGKILL of `local up --nodes N` stored N

**Found by** reading the fix for an interrupted start. The test then resumed a cluster of 1 node with 30, and a local cluster cannot shrink.

**Cause.** The manifest got the new size before the start, and only an exception handler put the former one back.

**Fix.** Until the start has succeeded, the manifest also has `ready_topology`, from which the next start plans. Earlier releases ignore the field.

**Test.** `test_killed_up_keeps_the_stored_size` in `tests/local/test_local_command.py`.
