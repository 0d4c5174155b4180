# The retry of a very old run started its command again

**Found by** a reading of the manual, and reproduced with `history_record_count=2`.

**Cause.** A run's summary was deleted after 50,000 later ones, and nothing else knew its id.

**Fix.** A deleted summary leaves a digest of the user, the id and the content, and a submission that matches one is `expired`. The digests are a new field of `RunSummaryRecord`, which 0.4.0 can decode.

**Cost.** 10 bytes for each run, for good, in the store and in each scheduler. Each submission searches all of them.

**Tests.** `test_retry_of_a_run_without_a_summary_starts_nothing` in `tests/scheduler/test_run_history.py`.
