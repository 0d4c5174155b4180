# A released request is shown as refused

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** `Answer: refused` for a released request, and `40 nodes secured` for a refused one.

**Cause.** `status` has no value for a cancellation.

**Fix.** The page and the waiting command say that it was cancelled, and a refusal says what could be secured. `status`
and the exit code stay, because programs rely on them.

**Tests.** `tests/dashboard/test_statements.py`.
