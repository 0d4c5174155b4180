# Many dependencies stop every leader

**Found by.** An independent test of the scheduler.

**Symptom.** 1,000 jobs each named 100 others. When those failed, each leader in turn computed until it lost its term.

**Cause.** Each pair of a blocker and a dependent parsed all of the dependent's references again.

**Fix.** The conditions are parsed once, when a job is blocked. One user's jobs can have 100,000 open dependencies, because one end can resolve all of
them in one step.

**Test.** `test_dependencies_are_parsed_only_at_the_submission_and_are_limited` in `tests/scheduler/test_dependencies.py`.
