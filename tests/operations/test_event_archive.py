"""The event log on a running cluster, with the clients' answers as the evidence of who owned each node."""

import os
import signal
import time
from pathlib import Path

from nodelease.config import load_site_config
from nodelease.verify.waiting import wait_until
from nodelease.verify.workload import Workload
from tests.cluster.support import assert_gate_passes, assert_granted, count_unsealed_events

KEPT_EVENT_COUNT = 10


def count_unarchived_events(cluster, client):
    """The name of a segment has its last sequence number as the third field."""
    directory = Path(load_site_config(cluster.site_config_path).archive_directory, "events")
    archived_sequence = max((int(path.name.split(".")[2]) for path in directory.glob("[0-9]*")), default=0)
    return sum(event.sequence > archived_sequence for event in client.list_events(limit=1000))


def test_history_survives_archiving_and_failovers(start_cluster, tmp_path):
    cluster = start_cluster(6, 1, policy={"history_event_count": KEPT_EVENT_COUNT})
    with Workload(cluster.client_config_path, tmp_path / "evidence", task_duration_s=1.0) as workload:
        workload.fill_cluster(2)
        client, samples = workload.client, []
        for index in range(12):
            call = workload.request_urgent(3, duration_s=2.0)
            assert_granted(call)
            samples.append((time.time(), call))
            client.wait_for_urgent(call.id, timeout_s=60)
            if index % 4 == 3:
                [leader] = [p for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader]
                os.kill(leader.pid, signal.SIGKILL)
                cluster.start_processes([leader.name])
        wait_until(
            lambda: count_unarchived_events(cluster, client) < 2 * KEPT_EVENT_COUNT, 60, "the archiving"
        )
        wait_until(lambda: count_unsealed_events(client) < 2 * KEPT_EVENT_COUNT, 60, "the events' removal")

        for unix_time, call in samples:
            assert {client.get_node_history(name, at=unix_time).owner for name in call.nodes} == {call.owner}
        events = client.list_events(after=0, limit=1000)
        assert [e.owner for e in events if e.kind == "succeeded"] == [call.owner for _, call in samples]
        [usage] = [usage for usage in client.get_usage().allocations if usage.kind == "urgent"]
        assert usage.node_s >= len(samples) * 3 * 2.0
        assert client.get_usage().users[0].killed_slot_s > 0
        assert_gate_passes(workload)
