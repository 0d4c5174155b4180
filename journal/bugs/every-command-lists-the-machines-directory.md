# Every command's start and end listed the machine's `/dev/shm`

**Found by.** An independent test of the core under load.

**Symptom.** At a load average of about 300, inits blocked for 4 s and more in `iterate_dir` and `do_lock_mount`. Without
an injected fault, reserved requests became `unavailable`.

**Cause.** The check for private entries that hide the machine's stops at the end of the smaller listing. The private
directory always holds `TMPDIR`, so the machine's was always read. That read takes the lock which each mount on the
directory holds, and all nodes of a local cluster share it. 0.4.0 had no such check.

**Fix.** Entries that cannot conflict are left out while listing. The machine's directory is read only if a command has
left a private entry. The mounts themselves still take the lock, and that test's load was not repeated.

**Test.** `tests/agent/test_hidden_entries.py`.
