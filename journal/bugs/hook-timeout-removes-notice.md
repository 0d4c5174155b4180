# A long hook timeout removed the whole notice

- **Found by** an independent test of the scheduler's fixes: with a `timeout_s` of 60 and a gap of 60 s, tasks got SIGKILL at once.
- **Cause.** The [margin for hooks](shortened-grace-ignores-hooks.md) was subtracted even if it exceeded the gap.
- **Fix.** The first 5 s of a grace leave the larger of 5 s and the hooks' timeout, not their sum, and only 5 s if that timeout
  does not fit even without a grace.
- **Cost.** In that last case, hooks that take nearly the whole gap can get the request refused after its victims are killed.
  A gap that fits the timeout with less than 1 s to spare still gives no notice: TASK-18 and URG-8 conflict, and the request wins.
  A shortened grace is the whole number of seconds below the requested one, so a grace of 1 s becomes 0.
- **Tests.** `tests/reproductions/scheduler/hook_timeout_removes_notice.py`, `tests/scheduler/test_notices.py`.
