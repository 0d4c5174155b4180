# A node that is drained in nodelease and then removed from slurm.conf keeps every holder from being submitted

**Found by.** An independent test of the bridge.

**Symptom.** It is refused with "Invalid node name specified", which names no node.

**Cause.** integrations/slurm/holders.py excludes each drained node, and acquisitions.py passes it to --exclude, also if Slurm no longer has it.

**Open.** No fix has been tried. `tests/reproductions/bridge/retired_drained_node_stops_all_holders.py` has the steps, and is expected to fail.
