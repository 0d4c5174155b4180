# The legend counts nodes twice

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** It added up to 41 or 44 of 40.

**Cause.** A quarantined or draining node also counted for its owner.

**Fix.** The overview has `leaving_node_counts`, which the legend subtracts.

**Tests.** `tests/dashboard/test_statements.py`.
