# A request for free nodes shows a return

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** An unrelated later job was named under the return of the nodes.

**Cause.** The section was shown for every granted request.

**Fix.** It is shown only for a request that has reclaimed nodes.

**Tests.** `tests/dashboard/test_statements.py`.
