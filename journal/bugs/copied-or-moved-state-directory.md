# A copied or moved state directory, and an interrupted `local up`

**Found by.** A reading of the code.

**Symptom.** `local down` on a copy stopped the original cluster. A moved directory did not start. An interrupted `local
up --nodes 30` stored 30 nodes, which no later `up` could reduce.

**Cause.** The copy had the original's process records. `client.toml` named the former `ca.pem`. The manifest was
written before the start.

**Fix.** A record does not count if the directory in its process's environment has it too, and `up` and `start` refuse
such a copy. `up` adapts `ca_file`, and restores the manifest after a failure or an interrupt.

**Cost.** Added nodes that had registered before the interrupt stay known to the scheduler. A SIGKILL of `up` still
leaves the new size.

**Tests.** In `tests/local/test_local_command.py`: `test_copy_of_the_state_directory_leaves_the_original_cluster_alone`,
`test_moved_state_directory_stops_and_resumes`, `test_interrupted_up_keeps_the_stored_size`.
