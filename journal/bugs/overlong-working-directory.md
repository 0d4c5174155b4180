# A `working_directory` of any length was accepted

- **Found by** an independent test, as a lead, with 100 MB.
- **Cause.** It was checked only for NUL characters, and counted toward no limit of a task.
- **Fix.** The check that tasks and runs share rejects more than 4,095 characters, which no node could enter.
- **Cost.** None.
- **Test.** `tests/cli/test_runs.py`.
