# Two running pilots have one colour

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** The ninth pilot of a tab had the colour of the first.

**Cause.** Colours were assigned in rotation.

**Fix.** A pilot gets a colour that the fewest present pilots have.

**Tests.** `tests/dashboard/test_statements.py`.
