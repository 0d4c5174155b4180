# A wait for a late walltime end left no time for the hooks

- **Found by** an independent test of the scheduler's fixes: two tasks were killed, and the request was refused.
- **Cause.** `_fits_at_cutoff` counted nodes whose walltime ends by the cutoff, although their hooks run after that.
- **Fix.** It counts those whose walltime ends `hook_timeout_s` earlier.
- **Cost.** On a site with hooks, such a request is refused early even if the hooks would have been quick enough.
- **Tests.** `tests/reproductions/scheduler/late_walltime_end_kills_tasks_for_refusal.py`, `tests/scheduler/test_notices.py`.
