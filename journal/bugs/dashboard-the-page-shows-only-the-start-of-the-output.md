# The page shows only the start of the output

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** The error at the end was hidden, and 3.2 MB were fetched every 5 s.

**Cause.** Each refresh read from offset 0.

**Fix.** The page reads only what is new, and keeps the last 64 KiB.

**Tests.** `tests/dashboard/test_statements.py`.
