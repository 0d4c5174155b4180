# A task outlives its holder's slurmstepd

**Found by.** An independent test of the bridge.

**Symptom.** After a SIGKILL of the slurmstepd, Slurm started the node's next job, and a task ran beside it for 26 s.

**Cause.** Slurm had no process left to signal, and the holder did not watch its parent. The agents of `slurm exec` see the end of their input.

**Fix.** The holder has a parent-death signal. Its script records `$PPID`, so a death during Python's start counts too. The node's attempts are then
lost, with no notice.

**Test.** `test_holder_dies_with_its_parent` in `tests/slurm/test_commands.py`.
