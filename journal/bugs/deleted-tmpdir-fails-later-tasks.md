# One task's `rm -rf "$TMPDIR"` failed the node's later tasks

- **Found by** an independent test of everyday use.
- **Cause.** Without private directories, as in a local cluster, `TMPDIR` is no mount point, and was created once for each grant.
- **Fix.** Each start creates it again if it is missing. That costs one `access` call, and nothing with private directories.
- **Limit.** A grant's tasks share the directory, so such a command still deletes the files of those that run beside it.
- **Test.** `test_deleted_tmpdir_without_private_directories_exists_for_the_next_task` in `tests/agent/test_namespaces.py`.
