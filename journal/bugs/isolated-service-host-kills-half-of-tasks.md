# A service host that was cut off from the nodes killed the tasks on half of them

- **Found by** an independent test of the core.
- **Symptom.** 4 of 8 running tasks were killed before the pilot moved to another host.
- **Cause.** The pilot releases each unreachable node by itself, and the leader applied each release until it had seen [a majority](isolated-service-host-keeps-pilot.md).
- **Fix.** While another host is available and the leader hears from the node, it applies such a release only after `heartbeat_interval_s` and two renewals. By then the pilot has reported all nodes that it lost together.
- **Cost.** A node that only its pilot cannot reach is released 6 s later.
- **Tests.** `tests/reproductions/faults/isolated_service_host_kills_half_of_tasks.py`, `tests/scheduler/test_incarnations.py`.
