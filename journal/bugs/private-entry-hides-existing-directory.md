# A private entry hides the machine's

**Found by.** An independent test of plain command-line use.

**Symptom.** A task read an earlier task's stale file, and lost its result.

**Cause.** The init ignored that the mount point existed.

**Fix.** The init renames the private entry, mounts the machine's, and fails the commands that may be using the former.
See [script-output-under-tmp-is-lost.md](script-output-under-tmp-is-lost.md) for the mechanism and its cost.

**Tests.** `tests/reproductions/usage/private_entry_hides_existing_directory.py`. In
`tests/agent/test_private_directories.py`: `test_new_machine_entry_replaces_a_private_one_and_fails_its_running_writer`.
