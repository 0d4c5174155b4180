# Another user's urgent script is granted the nodes that a later reservation needs

**Found by.** An independent test of the bridge.

**Symptom.** It is granted, and Slurm cannot preempt it. Only afterwards is the reservation shown as lacking 3 of its 3 nodes.

**Cause.** A reservation books only guaranteed nodes (scheduler/planning/demands.py), of which it has none before its lead time, and a script can take
any holder. The lead time leaves out `urgent_partition` (integrations/slurm/policy.py), so nothing keeps the script's walltime out of the reserved
period.

**Open.** No fix has been tried. `tests/reproductions/bridge/script_takes_nodes_of_later_reservation.py` has the steps, and is expected to fail.
