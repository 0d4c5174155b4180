# A long poll outlives its token's revocation

**Found by.** An independent test of the operator's tools.

**Symptom.** An open poll returned the output of a task that was submitted 8 s after the revocation.

**Cause.** The token was checked only before the handler.

**Fix.** A read checks it again before the answer. A change does not, because it has taken effect by then.

**Tests.** `tests/reproductions/access/long_poll_outlives_revocation.py`.
