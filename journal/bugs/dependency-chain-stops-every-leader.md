# A long chain of arrays stops every leader

**Found by.** An independent test of the scheduler.

**Symptom.** A failure at the start of 200 chained arrays left jobs queued for ever. Once their blockers had left the history, no replica could load
the ledger.

**Cause.** The end of an array's job recursed into its dependents. The `RecursionError` was logged, and the half-changed ledger committed.

**Fix.** `end_dependents` keeps its own stack, in the same order.

**Test.** `test_long_chain_of_arrays_ends_in_one_step` in `tests/scheduler/test_dependencies.py`.
