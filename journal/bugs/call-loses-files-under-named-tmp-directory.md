# A call loses its files under /tmp

**Found by.** An independent test of the clients.

**Symptom.** A call with a `Path`, or with over 16 KiB of arguments, succeeded and left no file.

**Cause.** The path was not in the request's bytes.

**Fix.** It works on a local cluster. On a site the call fails with the path, and `Executor(environment=...)` can name
it. See [script-output-under-tmp-is-lost.md](script-output-under-tmp-is-lost.md) for the mechanism and its cost.

**Tests.** `tests/reproductions/clients/call_loses_files_under_named_tmp_directory.py`. In
`tests/agent/test_private_directories.py`: `test_step_and_call_reach_a_named_entry_or_fail`.
