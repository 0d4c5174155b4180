# TMPDIR is unset in commands

**Found by.** An independent test of plain command-line use.

**Symptom.** `cd "$TMPDIR"` stayed in the working directory, where the script's clean-up then deleted data.

**Cause.** The client omitted a `TMPDIR` under `/tmp`, and the node set none.

**Fix.** The client omits every `TMPDIR`, and the init sets it to an empty directory of the grant. That is not `/tmp`
itself, whose clean-up would reach the mounted entries. It is on disk, and is mounted in the first private directory,
because the run directory's path can be too long for a Unix socket. Without private directories it is in the machine's
`/tmp`.

**Cost.** One more mount for each grant. A user who needs the submitter's value passes `--export ALL,TMPDIR`.

**Tests.** `tests/reproductions/usage/tmpdir_is_unset_in_commands.py`. In `tests/agent/test_private_directories.py`:
`test_tmpdir_is_an_empty_directory_of_the_grant`.
