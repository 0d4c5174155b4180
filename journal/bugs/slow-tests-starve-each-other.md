# The slow tests starve each other

**Found by.** CI on `41ea95f`, while the machine's host took about half of the CPU time. The same tests had passed on
`cd9cf0d`.

**Symptom.** Five tests failed, with up to 738 runnable processes.

| Test | Failure |
| --- | --- |
| `test_silent_nodes_get_substitutes[kill]` | `unavailable` instead of `refused` |
| `test_loan_returns_on_time`, with all daemons stopped | A late return, which is a known issue without CPU |
| `test_victims_fail_during_the_grace[stop]` | Two ranks recorded their start after the deadline |
| `test_checker_detects_a_finished_task_that_a_notice_discards` | The planted bug was not reported |
| `test_cluster_time_holds_after_any_five_events` | The search exceeded 300 s |

**Cause.** Presumably starvation: 16 workers ran at once, several with clusters of 64 nodes. No failure was traced
individually.

**Fix.** `make test-slow` has at most 6 workers. No test's limits, timing or workload has changed.

**Cost.** It takes longer.
