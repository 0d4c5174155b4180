# A user's task counts look like the cluster's

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** `Running tasks 0` stood beside cluster-wide figures.

**Cause.** The figures sum the pilots that the token sees.

**Fix.** They are labelled as the user's.

**Tests.** `tests/dashboard/test_statements.py`.
