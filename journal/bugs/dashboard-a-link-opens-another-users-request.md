# A link opens another user's request

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** A click on `urgent:scan1` opened the viewer's own `scan1`.

**Cause.** An owner without a suffix does not name its user, and a plain id prefers the caller's run.

**Fix.** Such links use `ID@`, the run whose owner is exactly that. A user who may not see it gets `forbidden`.

**Tests.** `tests/dashboard/test_statements.py`.
