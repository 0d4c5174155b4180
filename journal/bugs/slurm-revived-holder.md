# A holder without an agent keeps its node

**Found by.** A lead from a test of the Slurm integration.

**Symptom.** After a crash of `slurmctld`, holders without agents kept their nodes for 3 minutes. Not reproduced again
on a real Slurm.

**Cause.** By the code, a controller that crashes before it has saved a holder's end lists it as running again, and the
bridge waited `outage_limit_s` for its agent.

**Fix.** The bridge cancels a holder that is still listed as running 30 s after its agent has left.

**Tests.** `test_holder_that_a_crashed_controller_has_revived_is_cancelled` in `tests/slurm/test_bridge.py`.
