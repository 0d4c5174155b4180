# A task loses what it wrote under /tmp

**Found by.** An independent test of plain command-line use.

**Symptom.** A task succeeded and left no result, if only its script or a symbolic link named an existing directory of
`/tmp`.

**Cause.** The init mounted only the entries that it found in the command's text. The task created a private directory
of the same name.

**Fix.** A local cluster has only `/dev/shm` private, unless its `site.toml` says otherwise. On a site, the init
compares the private directories with the machine's at each start and each successful end. A private entry that hides
one which the owner owns or can write is a conflict: it is renamed, and each command that ran meanwhile gets exit code
74 instead of 0, with the path. The owner's own entry is then mounted, so a retry works. Empty directories, other users'
sticky directories and the fixed names of some runtimes, such as `hsperfdata_USER`, are no conflicts.

**Cost.** On a local cluster, a new owner finds the former one's files in `/tmp` and `/var/tmp`. On a site, the init
cannot tell which command has written an entry, so a conflict fails all that ran on the node at that time. Each start
and end costs a `statx` for each private entry.

**Rejected.** Mounting all of the owner's entries would let `rm -r /tmp/*` delete the files of that user's other work.
Copying the private files out at the end would block the init and race with other tasks.

**Tests.** `tests/reproductions/usage/script_output_under_tmp_is_lost.py`. In `tests/agent/test_private_directories.py`:
`test_write_to_a_hidden_entry_fails_the_command`, `test_local_cluster_shows_the_machine_tmp_and_replaces_tmpdir`.
