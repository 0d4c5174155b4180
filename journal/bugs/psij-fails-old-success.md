# PSI/J reported an old success as failed

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A succeeded job was FAILED once it had left the history. A lasting error of one job also stopped the polling of
  later ones.
- **Cause:** Each `ExpiredError` became FAILED, and one handler enclosed the whole poll.
- **Fix:** The error has the parameter `state`, which the executor maps. Only an outage ends a poll.
- **Cost:** None.
- **Tests:** `test_job_that_has_left_the_history_keeps_its_state` and `test_error_of_one_job_does_not_hide_the_others`.
