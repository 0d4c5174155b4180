# A flood of clock queries stalls the leader

**Found by.** An independent test of access and overload.

**Symptom.** 1,500 connections that queried `/v1/clock` or `/metrics` cost urgent requests their deadlines, and the
leader its term.

**Cause.** Those routes bypassed the admission queue, so every iteration of the event loop answered all connections.

**Fix.** They and the other cheap routes pass through a second admission queue, in turns by user. In the first queue,
the reading before an urgent request would wait behind long calls. The cost: a replica answers at most about 830 of them
a second.

**Tests.** `tests/reproductions/access/clock_queries_bypass_admission.py`.
