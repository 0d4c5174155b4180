# A shortened grace left no time for the hooks

- **Found by** an independent test of the scheduler's fixes: with a hook of 8 s, tasks were killed and the request was refused.
- **Cause.** The [grace before a later booking](later-reservation-removes-notice.md) left 5 s whatever the hooks need, and a grace
  that just fitted left nothing.
- **Fix.** Both leave `hook_timeout_s` in addition.
- **Cost.** On a site with hooks, victims lose up to that much more of their notice before a booking. A whole grace that just fits
  still gets no 5 s for slow exits, because that would shorten notices that fit.
- **Tests.** `tests/reproductions/scheduler/shortened_grace_ignores_hooks.py`, `tests/scheduler/test_notices.py`.
