# The test of a planted bug raced with the pilot

**Found by.** CI on a starved machine; see [slow-tests-starve-each-other.md](slow-tests-starve-each-other.md).

**Symptom.** `test_checker_detects_a_finished_task_that_a_notice_discards` got no violation. With the pilot stopped for
0.7 s of each second, that happened in 2 of 12 runs.

**Cause.** The test was wrong, and the checker right. The planted bug needs a task that runs at the notice and exits
within 0.6 s. Tasks took 0.5 s, so a slow pilot left the node empty: in both failures no task ran at the request.

**Fix.** The tasks run until the test ends them. It does so once the init has marked them, and the planted delay lasts
until they have exited. The test now requires a violation for each of the 8 tasks, instead of for one. With the same
fault, 0 of 12 runs failed.

**Test.** `tests/cluster/test_planted_bugs.py`.
