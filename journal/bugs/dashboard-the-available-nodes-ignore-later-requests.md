# The available nodes ignore later requests

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** 22 were available, although a dry run got 14.

**Cause.** The figure counts the present instant.

**Fix.** It stays the figure for a short request, and the page and `status` name the nodes that are booked for later.

**Tests.** `tests/scheduler/test_views.py` and `tests/dashboard/test_statements.py`.
