# A cancellation is ignored during a notice

**Found by.** An independent test of the core.

**Symptom.** After `pilot stop`, a cancelled task ran for the rest of a notice of 10 minutes.

**Cause.** For a revoked grant the fence accepted only renewals.

**Fix.** It accepts cancellations too, under the same check of authority.

**Cost.** None.

**Test.** `tests/reproductions/tasks/cancel_ignored_during_notice.py`.
