# The planner's oracle excused kills for nobody

- **Found by** a review of changed tests, and by the oracle on new seeds.
- **The oracle.** The excuses `is_unpredictable`, `_has_slow_peer`, `_is_replaced_by_idle_node` and `has_idle_nodes` are removed.
  The other changes that [planner-checker.md](../planner-checker.md) lists remain. Seeds 0 to 7,999 then had 4 failures.
- **Causes and fixes.**
  - A request signalled victims although a run's walltime ended within their notice period, and then took that run's nodes.
    It now waits for such nodes instead (seeds 131, 3203, 6986, 7701225, 7701413).
  - Surplus was emptied for a pilot just before a request began to hold idle nodes. It is now left alone (1013135, 1013496).
  - The plan after an offer of an emptied node judged it by a stricter rule, and rescinded it (1004025).
- **Failed attempt.** Scaling the estimate of waste by the spared victims failed the check of dry runs. The victims are now chosen again.
- **Result.** **No gain on new seeds.** Under the restored oracle, seeds 9,000,000 to 9,004,999 had 6 failures before and 6 after; kills for
  nobody went from 4 to 3. Two seeds were fixed and two are new: 9002327 already failed just before these changes, and 9004578
  appeared with them; its head waits for a node that stays quarantined after its repair.
  Of the nine new seeds that failed, five now pass.
- **Cost.** Such a request depends on a run's nodes emptying in time, as it did on the victims'.
- **Open.** Seeds 1005243, 1013780, 1007982 and 1008686 were traced and not fixed; the first needs a pilot's floor to move over time.
  In seed 540 the oracle takes a node whose lost command still runs for available. A victim that is slow without a prediction, or
  whose machine does not acknowledge for 0.1 s, still gets a substitute: nothing tells it from one that will miss the deadline.
  An idle node still replaces an exiting one near a deadline (9000582, 9000876).
  `benchmarks/shift.py` was not run again.
- **Tests.** `REGRESSION_SEEDS` and `FAILING_SEEDS` in `tests/planner/test_random_traffic.py`; `tests/scheduler/test_victim_limit.py`.
