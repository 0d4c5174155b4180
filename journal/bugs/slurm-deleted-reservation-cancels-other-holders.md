# Deleting one reservation cancels the waiting holders of another, and jobs take the nodes that become free then

**Found by.** An independent test of the bridge.

**Symptom.** Two holders are cancelled in place of one, and are replaced only seconds later. The jobs of 10 hours take two nodes.

**Cause.** integrations/slurm/commands.py runs `scancel --state=PENDING 7_[1]`. With --state, scancel cancels the whole record of an array's waiting
elements, `7_[0-1]`, whichever of them is named.

**Open.** No fix has been tried. `tests/reproductions/bridge/deleted_reservation_cancels_other_holders.py` has the steps, and is expected to fail.
