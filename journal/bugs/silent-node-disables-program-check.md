# One silent node disabled the program check

- **Found by** an independent test of recent fixes.
- **Symptom.** With one paused agent, a misspelled program was granted 3 nodes that had answered that they lack it.
- **Cause.** [An earlier fix](slow-lookup-rejects-valid-request.md) required an error from every queried node.
- **Fix.** The check rejects if the silent nodes are fewer than those with an error, and too few for the request.
- **Cost.** A request that the silent nodes alone could serve still passes, because they may have the program.
- **Tests.** `tests/reproductions/scheduler/silent_node_disables_program_check.py`, `tests/scheduler/test_program_check.py`.
