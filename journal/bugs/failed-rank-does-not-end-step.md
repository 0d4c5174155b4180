# The other ranks of a step run on after one has failed, unless they form an MPI world

**Found by.** An independent test of the node.

**Symptom.** Rank 1 runs to its end, and `nodelease exec` prints the failure only then. Peers that wait without a timeout hold the nodes until the
walltime. No option of `exec` couples them.

**Cause.** `StepClient` ends a step only for the failure of a world (launch/step_client.py).

**Open.** No fix has been tried. `tests/reproductions/plain_use/failed_rank_does_not_end_step.py` has the steps, and is expected to fail.
