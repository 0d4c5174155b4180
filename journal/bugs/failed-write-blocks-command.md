# A command blocks a minute after one failed write

**Found by.** An independent test of the supervisor.

**Symptom.** `output_directory` was full for 3 s. A minute later the task printed 32 MiB, and blocked for ever.

**Cause.** The error answered the copier's only open request, so it was ended as idle. It was the process that discarded the stream's segments.

**Fix.** After an error the agent follows the stream again, until its end.

**Test.** `test_command_runs_on_when_its_failed_copy_outlasts_the_idle_timeout_of_the_copier` in `tests/agent/test_output.py`.
