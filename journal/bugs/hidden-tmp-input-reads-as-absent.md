# Open: an entry of a node's /tmp that only a script names reads as absent

**Found by.** A reading of the code.

**Symptom.** On a site, a script that tolerates a missing input succeeds without it.

**Cause.** Each grant's `/tmp` is empty, and a failed lookup leaves no trace for the init.

**Fix.** None on a site: showing every entry would end the private directories, and an overlay loses writes. A local
cluster shows the machine's `/tmp` and `/var/tmp`. The test is expected to fail.

**Failed attempt.** A failed lookup leaves a negative entry in the kernel's cache, which `openat2` with `RESOLVE_CACHED`
can see. A probe showed that on ext4, but not on a tmpfs, so it misses `/dev/shm` and many a `/tmp`. The kernel can also
evict the entry at any time.

**Failed attempt.** The init also searched the first 64 KiB of each file that the command names. The expected failure
passed, and 9 other tests of private directories failed. Any path in a script or an input file then exposes the machine's
entry, a computed path is still missed, and a hung file system would block the init.

**Rejected.** Mounting the owner's entries read-only: a script that tolerates a failed write would then succeed without
its output, which exit code 74 prevents today.

**Tests.** In `tests/agent/test_private_directories.py`:
`test_script_that_tolerates_a_hidden_input_does_not_succeed_without_it`.
