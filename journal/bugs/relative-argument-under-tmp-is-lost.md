# A result with a relative path under /tmp is lost

**Found by.** An independent test of plain command-line use.

**Symptom.** `install -D input ../results/file` succeeded and left no file.

**Cause.** The init searched the arguments only for absolute paths, and gave a working directory of `/tmp` another path.

**Fix.** The init resolves each argument against the working directory. On a site, a command whose working directory is
`/tmp` itself fails if an argument names a new entry there. See
[script-output-under-tmp-is-lost.md](script-output-under-tmp-is-lost.md) for the mechanism and its cost.

**Tests.** `tests/reproductions/usage/relative_argument_under_tmp_is_lost.py`. In
`tests/agent/test_private_directories.py`: `test_relative_argument_names_an_entry`,
`test_private_working_directory_leaks_nothing_and_fails_a_named_output`.
