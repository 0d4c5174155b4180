# The counters miss the end of a term

**Found by.** An independent test of the operator's tools.

**Symptom.** The refusals of the last second before a failover were in no replica's counter.

**Cause.** The events were read once a second, and the next leader skips those that it inherits.

**Fix.** A replica reads its events once more when its term ends, and begins at once when it is elected.

**Tests.** `tests/reproductions/operations/metrics_miss_refusals.py`.
