# `attempt_count` can include an attempt that never started (open)

- **Found by** a reading of `dispatch.md`. On virtual time, the loss of a pilot's process and of its node counted an attempt for all 10 tasks, of which one had started.
- **Cause.** Any task of the launch window may have been sent to the lost node, and both witnesses are gone.
- **Why it stays.** No exact count is possible: even a launch that is logged first can be lost on its way. The promise is that every started attempt is counted, so the doubtful ones are too.
- **Failed attempt.** Counting only the first of the doubtful tasks left an attempt that had started uncounted, in `test_unlogged_attempt_is_counted_after_a_second_failover`.
- **Test.** `tests/pilot/test_attempt_count.py`, marked as expected to fail.
