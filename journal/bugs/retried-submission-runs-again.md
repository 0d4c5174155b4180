# A retry ran its task again after a purge, or started a deleted pilot

**Found by** an independent test of the clients, against the new receipts of calls.

**Cause.** A submission relied on its key, which a purge frees. The start of a pilot kept its call id in the pilot's record, which a deletion removes.

**Fix.** `Accepted` has the call id, and the queue keeps the receipts of the latest 4,096 such calls. A retry gets the answer of its first copy. The start of a pilot commits a `CallRecord`.

**Cost.** Up to about 0.5 MB in each snapshot of a queue.

**Tests.** `clients/retried_submission_runs_again` and `tests/api/test_retried_calls.py`.
