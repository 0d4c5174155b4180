# A loan names a cancelled job

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** The loan went on naming the job for which its nodes were lent.

**Cause.** The name was stored with the offer.

**Fix.** If that job no longer waits, the loan names the head of the queue.

**Tests.** `tests/scheduler/test_views.py`.
