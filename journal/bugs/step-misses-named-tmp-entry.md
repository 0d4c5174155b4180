# A step misses an entry of /tmp that it names

**Found by.** An independent test of access control.

**Symptom.** `job exec` had exit code 0 and left no file.

**Cause.** The step server started steps without the init, which alone can mount.

**Fix.** The server asks the init before and after each rank, over a socket that is its standard input.

**Cost.** Two local round trips for each rank of a step.

**Tests.** `tests/reproductions/access/step_misses_named_tmp_entry.py`. In `tests/agent/test_private_directories.py`:
`test_step_and_call_reach_a_named_entry_or_fail`.
