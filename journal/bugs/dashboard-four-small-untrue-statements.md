# Four small untrue statements

**Found by.** An independent test of the dashboard in a browser.

**Symptom.** The events ended silently, 25 tasks had an empty next page, a finished job started in the future, and a
2-slot task waited for a free slot beside one.

**Cause.** Limits and the browser's clock were taken at face value.

**Fix.** The list names its limit, a page reads one task ahead, due times follow the scheduler's `Date` header, and the
reason names the task's size. The next page and the reason have no test of their own.

**Tests.** `tests/dashboard/test_statements.py`.
