# Usage and history omitted the notice period

**Found by** an independent test of the operator's tools. A task ran for 21 s, and its pilot was charged 2 s.

**Cause.** An ownership ended at its fence, which precedes the notice.

**Fix.** If the node's proof comes over 1 s after the signal, an `emptied` event extends the ownership until then, but not beyond the SIGKILL. Charging the whole notice at the fence was ruled out, because most tasks exit at the signal.

**Cost.** One more event for each step with such proofs. Up to 1 s stays uncharged, so that a quick handoff has no further commit. So does a notice that ends during a change of leader, because proofs are not stored. A new leader does record a notice whose node is not clean in its first report.

**Tests.** `tests/reproductions/operations/usage_omits_notice_period.py`, `tests/scheduler/test_event_log.py`.
