# The retry of a PSI/J submission conflicts with its own job

**Found by.** An independent test of the connectors.

**Symptom.** After a lost answer, the same `Job` got a permanent error about other content, although it ran.

**Cause.** The script's random temporary path was a part of the command.

**Fix.** The path follows from the job's id.

**Test.** `test_job_whose_answer_was_lost_can_be_submitted_again` in `tests/peers/test_psij.py`.
