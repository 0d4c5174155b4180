# If one node fails while Slurm preempts for a request, the request is refused after the other tasks are killed

**Found by.** An independent test of the bridge.

**Symptom.** It is refused with 0 nodes, 3 s before the deadline. The other chosen node is emptied and stays idle, and two nodes are never asked.

**Cause.** integrations/slurm/acquisitions.py pins the preemptor to its nodes, and both holders depend on it (line 169). guarantees.py counts waiting
holders as supply, so the bridge never replaces a node that cannot be freed.

**Open.** No fix has been tried. `tests/reproductions/bridge/dead_victim_node_has_no_substitute.py` has the steps, and is expected to fail.
