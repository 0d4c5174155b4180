# With a PreemptExemptTime, Slurm jobs take the nodes of an accepted reservation

**Found by.** An independent test of the bridge.

**Symptom.** It is accepted, the jobs take all nodes and are exempt for 4 hours, and the holders wait. `status` then warns that the nodes are certain
only in 10 hours. `doctor` says ok.

**Cause.** integrations/slurm/policy.py and 165 leave preemptible partitions out of the lead time, as if their jobs could be ended at once. Nothing
reads PreemptExemptTime.

**Open.** No fix has been tried. `tests/reproductions/bridge/exempt_time_breaks_reservation.py` has the steps, and is expected to fail.
