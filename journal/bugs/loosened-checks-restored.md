# Checks that had been loosened, or never ran

- **Found by** a reading of the tests' history.

| Check | Now |
| --- | --- |
| The promise check excused refusals and unstarted ranks in a clock step, and a late start in a stopped init | The three exemptions are gone, and its corruptions now add those faults |
| It judged kills for nobody only on separate machines | `test_contended_load_kills_no_task_for_nobody` runs that load and its checks on one machine |
| A new leader checked the invariants of sampled nodes | It checks all, which adds a pass over the nodes to each failover |
| Hypothesis drew no constants in `make test` | It draws those of a fixed list of parser modules, so the examples do not depend on earlier tests |
| The test of a reservation had no loans | It runs with and without them. With them, the two unreserved nodes are lent, so the other user is refused |
| The simulator's successful worlds were short outside one profile | They are long in 2 of 5 seeds of every profile |
| Slurm's `defer` was untested | `test_urgent_script_is_granted_under_defer` |
| The simulator did not run `BatchLog` | 3 of 7 seeds do, with small batches. In every seed, each load must equal the sum of the commits |
| The planner's oracle judged no request feasible just after an extension | It does again |

**Not restored.** The oracle still drops a request's feasibility when a fast node is given away while a slow or silent one is kept. Without that excuse and
the one for extensions, seeds 0 to 3999 had one more failure, 3886. There the victim's node had not emptied 2.5 s after its SIGKILL, and by then another
request held the other nodes. A scheduler that has no report of a node's slowness cannot avoid that.
