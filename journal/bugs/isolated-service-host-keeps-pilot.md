# A service host that is cut off from the nodes keeps its pilot

**Found by.** An independent test of the core.

**Symptom.** The pilot released all nodes as unreachable, got them back, and repeated that. No task ran.

**Cause.** The scheduler replaced a process only if its renewals stopped, and blamed each node for such a release.

**Fix.** If a pilot cannot reach most of its nodes while the leader hears from them, the leader ignores the release and
moves the process to another host. Each host is tried once in 10 minutes, and then releases apply again.

**Cost.** If the nodes are at fault, their release comes one `node_timeout_s` later for each further host.

**Tests.** `tests/reproductions/faults/isolated_service_host_keeps_pilot.py`. Its setup now waits for the restarted
host, which a loaded machine had missed.
