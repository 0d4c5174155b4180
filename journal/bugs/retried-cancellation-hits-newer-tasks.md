# A retried cancellation or purge hit newer tasks

**Found by** a reading of the code, and then reproduced by dropping one answer: the retry of `cancel_tasks(None)` cancelled two later tasks, and that of `purge_tasks(None)` deleted two later results. A range beyond the highest id did the same.

**Cause.** Each copy of the call evaluated its selection again. `CallOrder` rejects only earlier copies, and is in memory.

**Fix.** The first copy logs `CallLimited` with the next id, and a retry selects only lower ids. A completed purge, and a completed start or stop of a worker pool, log the limit 0, so that their retry changes nothing. Snapshots keep the latest 4,096.

**Cost.** One small record for each such call, in log format version 4.

**Tests.** `tests/api/test_retried_calls.py`, whose tests fail without the fix.
