# A stopping agent loses a rank that it has killed

**Found by.** An independent test of recent fixes.

**Symptom.** After SIGTERM to its agent, a cancelled rank was `lost` instead of `killed`, and `job cancel` took 12 s.

**Cause.** A stopping agent withheld its proof so that it would get no Grant, but the former owner needs that proof too.

**Fix.** It reports `clean` with `is_stopping`. The leader accepts the proof and quarantines the node in the same step.

**Cost.** `NodeReport` has a new optional field. A leader of 0.4.0 ignores it, and can still commit to such a node.

**Tests.** `tests/reproductions/faults/stopping_agent_loses_killed_rank.py`, `tests/agent/test_rank_exits.py`.
