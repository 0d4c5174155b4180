# A nested step from outside holds a job's nodes

**Found by.** An independent test of the fixes to tasks.

**Symptom.** `job exec ID -- nodelease exec ...`, or `job exec` from another job, kept a finished job running until its
walltime.

**Cause.** A step counted as the run's own if its client had `NODELEASE_LAUNCH_SOCKET`, which steps from outside and
other runs have too.

**Fix.** The processes of a run get a digest of its secret in a variable, which a step from outside clears. The client
compares it with the run that it calls.

**Cost.** One more variable. Under an agent of release 0.4.0, a step from another run still counts as the run's own.

**Tests.** `tests/reproductions/scheduler/nested_external_step_holds_nodes.py`.
