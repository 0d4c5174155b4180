# A request was `granted` although none of its ranks had started

**Found by** a review of the answers that the fault tests had recorded, and then shown on virtual time.

**Cause.** The status excused each `lost` rank, also if all were lost before they had confirmed a start. It was also `granted` as soon as a restart was due.

**Fix.** If no rank has confirmed a start, the request is `unavailable`. With `--restarts` it is `pending` until a rank of a restart runs. There is no new field.
A restarted request that an earlier release has stored is `unavailable` too, if one of its ranks was stopped before it had confirmed its start.

**The opposite answer remains:** `unavailable`, although every rank runs. It is true when it is given, since it means that the outcome is unknown. The start and the client are on
different machines, so the last report or the answer can be the message that a fault delays past the deadline. Waiting longer breaks the deadline, `refused` would be false, and
`granted` at the commit [was false](granted-without-a-start.md). Such answers can only become rarer, through [faster failovers](../short-deadlines.md).
One that followed a single kill of the leader, with a deadline of 30 s, is not explained by that and was not traced.

**Test.** `tests/scheduler/test_missed_starts.py::test_request_whose_ranks_are_all_lost_before_their_start_is_not_granted`.
`test_request_whose_ranks_all_run_is_granted_by_its_deadline` shows what remains, and is expected to fail.

**A check was wrong.** The exhaustive search required `granted` after every start, also if the only agent had died with its report. The leader cannot tell that from a death
just before the start, so the check demanded this bug. It now accepts `unavailable` in exactly that case, and also rejects `granted` without a start.
A review narrowed it: a failover excuses `unavailable` only if no step that followed the start's report has committed.
