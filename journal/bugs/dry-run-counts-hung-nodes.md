# A dry run counts nodes whose program lookup hangs (open)

- **Found by** a reading of the program check.
- **Symptom.** The dry run is feasible, and the request then waits for the node, and is refused.
- **Cause.** It answers within 2 s and omits only nodes that have reported a failure. An agent reports a hung lookup after 2 s.
- **Why it stays.** Omitting every node without an answer would call a request infeasible for one slow node. No fix was tried.
- **Test.** `test_dry_run_omits_a_node_whose_lookup_hangs` in `tests/scheduler/test_program_check.py`, which is expected to fail.
