# A stopped rank's log is reported as complete, or as incomplete, without a sync

**Found by.** Independent tests of the scheduler and of faults.

**Symptom.** A cancelled job lost half of its log on a full disk, with no `output_error`. A log that was still syncing at a cancel or at the walltime
stayed marked as incomplete. `logs` of a lost rank that had written nothing was an error.

**Cause.** Only an exit and the stop of a failing run recorded the log's error and waited for its sync.

**Fix.** Every end of a rank goes through `record_log`. `wait` and dependent jobs therefore also wait for the logs of cancelled and timed-out ranks,
for at most 12 s. A lost rank may lack a file. A pause of 6 or 15 s across a cancel or the walltime did not show the false mark on a local disk.

**Test.** `test_every_end_of_a_rank_has_the_result_of_its_logs_sync` and `test_log_of_a_lost_rank_that_wrote_nothing_is_empty` in
`tests/scheduler/test_supervision.py`.
