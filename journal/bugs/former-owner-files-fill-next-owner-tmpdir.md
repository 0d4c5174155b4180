# An urgent command fails with ENOSPC in its empty TMPDIR, because the former owner's files still fill that disk

**Found by.** An independent test of the node.

**Symptom.** It is granted, and fails with "No space left on device". A quarter of a second later the disk is empty.

**Cause.** src/nodelease/agent/handles/pool.py starts the deletion only 0.25 s after the next grant, whatever the free space. The fallback to memory
(containment/private_directories.py) cannot apply, because the next grant's directories were created with the spare, before the disk filled.

**Open.** No fix has been tried. `tests/reproductions/supervisor/former_owner_files_fill_next_owner_tmpdir.py` has the steps, and is expected to fail.
