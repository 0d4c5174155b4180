# The table marks the wrong rank

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** Rank 2 was shown as failed when rank 5 had failed.

**Cause.** Rows were numbered by node.

**Fix.** A row has the range of its node's ranks.

**Tests.** `tests/dashboard/test_statements.py`.
