# The id of a concurrent, equal pilot start is not recorded

**Found by.** An independent test that checked a record of clients' requests.

**Symptom.** The second of two equal calls of `pilot start --deadline` was granted under the first one's id. Its own was `not_found`, and
its retry started the stopped pilot again.

**Cause.** The scheduler returned the unanswered request of the other id, and stored nothing.

**Fix.** The call waits for that answer, and is then a repeated start with its own record. If its deadline comes first, it is recorded as
refused. Aliases would have needed a second index in the ledger, the summaries and the digests. The cost is one more commit before the
second answer, and `unavailable` for an HTTP call whose `wait` ends before the first answer.

**Test.** `test_start_that_waits_does_not_answer_for_another_id` in `tests/scheduler/test_urgent_pilots.py`, and
`test_concurrent_starts_are_granted_under_their_own_ids` in `tests/cli/test_urgent_work.py`.
