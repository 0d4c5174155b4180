# A request was refused shortly before a walltime freed its nodes

- **Found by** an independent test of the scheduler's fixes: a refusal after 7 of 10 s, behind a walltime of 8 s.
- **Cause.** A request is admitted ahead only for an end that precedes its cutoff by `substitution_timeout_s`. Every other one got
  the [early refusal](refusal-arrives-after-deadline.md).
- **Fix.** A request waits until its cutoff if known end times free enough usable nodes by then. All others keep the early refusal.
- **Cost.** If those nodes are not empty in time, the refusal has only the cutoff's margin to reach its client.
- **Tests.** `tests/reproductions/scheduler/request_refused_before_known_walltime_end.py`, `tests/scheduler/test_deadline_margins.py`.
