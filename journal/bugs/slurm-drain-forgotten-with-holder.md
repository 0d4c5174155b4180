# A drain ends with the node's holder

**Found by.** An independent test of the Slurm integration.

**Symptom.** A node that an administrator had drained ran tasks again under its next holder.

**Cause.** The holder's end replaced the drain, or a faulty node's exclusion, with a state that is deleted with the
node.

**Fix.** That state keeps the drain, and the node stays in the ledger without an agent until it is resumed or its next
holder joins. The bridge does not count it as a holder.

**Cost.** One more field in a node's record, which 0.4.0 ignores. Slurm may still start a holder on the drained node.

**Tests.** `tests/reproductions/slurm/drain_forgotten_with_holder.py`. `test_drain_outlasts_the_holder` in
`tests/scheduler/test_pool.py`.
