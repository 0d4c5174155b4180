# An upgrade from `bc6dc483` stops the old schedulers

**Found by.** An independent test of upgrades.

**Symptom.** Once one upgraded scheduler had led, both schedulers of `bc6dc483` exited on a `ShareRecord`. New features were accepted beside them.

**Cause.** Both releases stated format 3, and the use of node sets was taken as proof of a complete upgrade. The tests upgraded only from 0.5.0.

**Fix.** The ledger's format is 4, and the leader tracks the two thresholds apart. The upgrade tests start from both releases, and `tests/formats` has
a store of `bc6dc483`.

**Test.** `test_replica_that_reads_only_node_sets_gets_no_later_record` in `tests/scheduler/test_upgrade_checks.py`.
