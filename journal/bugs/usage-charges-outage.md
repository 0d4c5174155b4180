# `usage` charges an outage

**Found by.** An independent test of the operator's tools.

**Symptom.** A job with a walltime of 5 s was charged for the 40 s in which the site was down.

**Cause.** An ownership ended at the time of the event that the next leader recorded.

**Fix.** That event has `overdue_s` for each grant that had expired, and the history ends the ownership at the expiry,
also for a query that ends inside the outage. A grant that outlasts the outage is still charged, since its nodes stayed
allocated.

**Tests.** `tests/reproductions/operations/usage_charges_outage.py`. `tests/scheduler/test_history_events.py`.
