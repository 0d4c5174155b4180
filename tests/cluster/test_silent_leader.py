"""`leader_timeout_s` and the timeout of the client outlast the deadline, so neither causes the grant."""

import signal

from tests.cluster.support import assert_gate_passes, inject_fault

LONG_TIMEOUT_S = 600.0


def test_request_leaves_a_stopped_leader_for_its_successor(start_cluster, start_workload, monkeypatch):
    monkeypatch.setattr("nodelease.client.runs.CLOCK_RESPONSE_TIMEOUT_S", LONG_TIMEOUT_S)
    cluster = start_cluster(3, 1, replicas=3, timeouts={"leader_timeout_s": 20, "lease_margin_s": 80})
    workload = start_workload(cluster, task_duration_s=LONG_TIMEOUT_S)
    workload.fill_cluster(1)
    leaders = [p for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader]
    with inject_fault(cluster, leaders, signal.SIGSTOP):
        assert workload.request_urgent(2, deadline_s=19).status == "granted"
    assert_gate_passes(workload)
