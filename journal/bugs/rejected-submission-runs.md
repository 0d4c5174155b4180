# A submission was rejected although its tasks ran

**Found by** an independent test of the task queue, on a file system whose sync takes 7 s. A paused publisher also made a valid submission `invalid_input`.

**Cause.** A retry checked the result directory again before it looked up its key, and a timeout of that check was a final error.

**Fix.** The pilot looks the submission up first. Only the publisher's own finding is `invalid_input`; a timeout or a failed process is `unavailable`.

**Cost.** None.

**Tests.** `test_retry_of_an_accepted_submission_does_not_check_its_result_directory` in `tests/api/test_retried_calls.py`, and `tests/pilot/test_directory_check.py`. The script `tasks/rejected_submission_runs` already passed before this fix, because commits no longer wait for renames.
