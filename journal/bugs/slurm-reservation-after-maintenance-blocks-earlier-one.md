# A reservation for today gets no holder if another one lies beyond the cluster's next maintenance

**Found by.** An independent test of the bridge.

**Symptom.** Both are accepted. All holders wait for the end of the maintenance, and the jobs take all three nodes.

**Cause.** scheduler/batch_pool/guarantees.py merges all due reservations into one acquisition that lasts until the latest end, so no holder can start
before the maintenance. The query of line 104 uses each one's own end.

**Open.** No fix has been tried. `tests/reproductions/bridge/reservation_after_maintenance_blocks_earlier_one.py` has the steps, and is expected to
fail.
