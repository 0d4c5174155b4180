# A pilot's deletion never ends if the schedulers cannot mark an empty directory

- **Found by** a reading of the fix in [deletion-without-mount-leaves-files.md](deletion-without-mount-leaves-files.md).
- **Symptom.** The name of the deleted pilot stays in use for as long as a shared directory is absent, or empty and unmarked.
- **Cause.** Such a directory looks like a missing mount, for which the deletion waited without a timeout.
- **Fix.** After 60 s the pilot is forgotten, and that leader goes on trying to delete its files.
- **Cost.** The files stay if the mount is missing for longer, and the leader changes before it returns.
- **Test.** `tests/cluster/test_deletion_without_mount.py`, with `exceeds_timeout`.
