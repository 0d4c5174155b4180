# One unreadable former result directory blocked all dependents of earlier tasks

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an upgrade from 0.4.0, a dependent of a task without a result directory stayed queued.
- **Cause.** Until every former staging directory was listed, any earlier success counted as unpublished.
- **Fix.** While a listing fails, the publisher reads the earlier successes, newest first, and keeps only those of the unlisted directories as unpublished.
- **Cost.** In that state, each start of the pilot reads all its successes, 50,000 in each retry interval.
- **Tests.** `tests/reproductions/operations/upgrade_blocks_unrelated_dependents.py`, `tests/pilot/test_publisher.py`.
