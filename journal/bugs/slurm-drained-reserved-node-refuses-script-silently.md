# After Slurm drains a reserved node, the reservation looks whole, but its user's script is refused

**Found by.** An independent test of the bridge.

**Symptom.** The script is refused, while `reservation list` and `status` show no shortage.

**Cause.** integrations/slurm/bridge.py reports a drain as a maintenance in `holder_time_limit_s` (4 hours), so the node still counts for a shorter
reservation. Slurm starts no job on it, so only a command can use it.

**Open.** No fix has been tried. `tests/reproductions/bridge/drained_reserved_node_refuses_script_silently.py` has the steps, and is expected to fail.
