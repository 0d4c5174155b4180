# A cancellation left a lost rank running

**Found by.** An independent test of the core.

**Symptom.** A node was silent until its job had failed, and then returned. After `job cancel`, the command still ran there, and
kept the node quarantined until the walltime.

**Cause.** The fence of a lost rank kills it only at the walltime, so that no outage kills a command. A cancellation fenced
only the nodes that the run still owned, and did nothing to an ended run.

**Fix.** The run's record keeps the epoch of each such fence. A cancellation or release fences the nodes that are still at
that epoch again, with the usual 2 s of notice. The epoch tells the command from a later run's on the same node.

**Cost.** `RunRecord` has the optional field `lost_epochs`, which earlier releases ignore. A rank that one of them has declared
lost still runs until its walltime.

**Tests.** `test_cancellation_kills_a_command_that_was_declared_lost` and the next in `tests/scheduler/test_supervision.py`.
The planner's oracle ignored the cancellation of an ended run, and so reported this kill as `firm_revocation` with seed 1975. It
now records that cancellation, which excuses only the revocation of that run's own nodes.
