# A later reservation removed the victims' notice

- **Found by** an independent test of the core: tasks got only SIGKILL, although their 5 s notice fitted in a gap of 25 s.
- **Cause.** If the whole grace would have moved the request into the next booking of its nodes, it got no grace at all.
- **Fix.** It gets the whole seconds that fit, less 5 s for the nodes to become empty.
- **Cost.** Such a request starts later. A gap below about 7 s still leaves no notice, and victims that need over 5 s to exit
  can cost the request its gap.
- **Tests.** `tests/reproductions/scheduler/later_reservation_removes_notice.py`, `tests/scheduler/test_notices.py`.
