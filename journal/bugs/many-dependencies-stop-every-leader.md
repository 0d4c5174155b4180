# Many dependencies stop every leader

**Found by.** An independent test of the scheduler.

**Symptom.** 1,000 jobs each named 100 others. When those failed, each leader in turn computed until it lost its term.

**Cause.** Each pair of a blocker and a dependent parsed all of the dependent's references again.

**Fix.** The conditions are parsed once, when a job is blocked. One user's jobs can have 100,000 open dependencies, because one end can resolve all of
them in one step.

A test of that fix found three further ways, each of which left requests `unavailable`:

- 60 jobs whose references ended in 60,000 spaces made a commit of 360 MB. A reference now has at most 200 bytes.
- 9,900 jobs that repeated one reference 100 times made a step of 8 s. The limit now counts every reference of an open job, also a met one.
- The release of 4,900 arrays parsed 1,001 ranges of each, and no leader committed it. It now parses only the limit.

**Open.** 9,900 dependents with 3.8 kB of environment each made a step of 4.5 s and cost one term, in one run on a busy machine. Requests with deadlines
of 10 s were still granted. The likely cause is that each record is written with its command; an expected failure in `test_ledger_codec.py` shows only that.

**Tests.** `test_dependencies_are_parsed_only_at_the_submission_and_are_limited` and the two after it, in `tests/scheduler/test_dependencies.py`.
