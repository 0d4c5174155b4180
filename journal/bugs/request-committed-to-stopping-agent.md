# A request was committed to an agent that was shutting down

**Found by** an independent test of recent fixes. 0.4.0 has the bug too.

**Symptom.** A request that was sent just after an agent's SIGTERM never started, although three other nodes were available.

**Cause.** The stopping agent still answered the Revoke with `clean`, which is a proof, but it ignores every Grant.

**Fix.** Its report has `is_stopping`, so the leader quarantines the node and the handoff takes another node. A holder's agent is unchanged: its report has its leave time.

**Cost.** A commit on a proof from before the SIGTERM still loses that rank, as with any node that fails then.

**Tests.** `tests/reproductions/faults/request_committed_to_stopping_agent.py`, and `test_stopping_agent_gives_no_proof` in `tests/agent/test_rank_exits.py`.
