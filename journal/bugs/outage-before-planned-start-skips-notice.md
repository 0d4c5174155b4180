# After a scheduler outage, a job killed a task without its notice

- **Found by** an independent test of the core: the scheduler was down for 8 s across a job's planned start, and the victim got only
  SIGKILL, so it wrote no checkpoint.
- **Cause.** The leader sends the signal when it fences the node. A queue entry kept the planned kill time although the time for
  the signal had passed.
- **Fix.** If the signal is more than 0.25 s late, the victim gets its whole notice from then on.
- **Cost.** The job starts up to one notice period later.
- **Open.** A Revoke carries an absolute kill time, so one that reaches its node late still shortens the notice. The agent does not
  know whether a deadline depends on it, and a Revoke can only bring the kill forward; a fix needs a change of the protocol.
- **Tests.** `tests/reproductions/faults/outage_before_planned_start_skips_notice.py`, `tests/scheduler/test_notices.py`.
