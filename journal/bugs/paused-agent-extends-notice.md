# A paused agent extends a notice

**Found by.** An independent test of recent fixes.

**Symptom.** A task whose agent was paused during a notice of 2 s lived for 27.6 s after its signal.

**Cause.** To spare starved inits, the keeper of a pilot's node was no longer told a Revoke's kill time.

**Fix.** The keeper gets that time again, and applies the agent's rule for starved inits itself. A timer sends it SIGCONT
then. The timer with SIGKILL still enforces the lease, the walltime and the loan.

**Cost.** With a paused agent, the kill comes 0.5 s later than in 0.4.0, because an idle init is sampled twice.

**Tests.** `tests/reproductions/faults/paused_agent_extends_notice.py`, `tests/agent/test_close_timeout.py`. The cases of
`tests/agent/test_fence.py` expect the timer after a pilot's Revoke again.
