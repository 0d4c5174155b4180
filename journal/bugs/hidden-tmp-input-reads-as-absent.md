# Open: an entry of a node's /tmp that only a script names reads as absent

**Found by.** A reading of the code.

**Symptom.** On a site, a script that tolerates a missing input succeeds without it.

**Cause.** Each grant's `/tmp` is empty, and a failed lookup leaves no trace for the init.

**Fix.** None on a site: showing every entry would end the private directories, and an overlay loses writes. A local
cluster shows the machine's `/tmp` and `/var/tmp`. The test is expected to fail.

**Tests.** In `tests/agent/test_private_directories.py`:
`test_script_that_tolerates_a_hidden_input_does_not_succeed_without_it`.
