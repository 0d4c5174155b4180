"""Running tasks while head machines are down."""

import signal
import time
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60
NODE_COUNT = 2
NODE_LEASE_S = 8
SCRIPT = "echo started >> starts; until test -e finish; do sleep 0.1; done"


def count_starts():
    return len(Path("starts").read_text().split()) if Path("starts").exists() else 0


def start_tasks(client):
    client.start_pilot("p", NODE_COUNT)
    client.submit_tasks("p", [["sh", "-c", SCRIPT]] * NODE_COUNT)
    wait_until(lambda: count_starts() == NODE_COUNT, TIMEOUT_S, "the start of the tasks")


def assert_tasks_finish_in_their_first_attempt(client):
    Path("finish").touch()
    client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
    results = [(task.state, task.attempt_count) for task in client.list_tasks("p")]
    assert (results[:NODE_COUNT], count_starts()) == ([("succeeded", 1)] * NODE_COUNT, NODE_COUNT)


@pytest.mark.slow
def test_slow_restart_of_all_head_machines_kills_no_task(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    timeouts = {"node_lease_s": NODE_LEASE_S, "heartbeat_interval_s": 1}
    cluster = start_cluster(NODE_COUNT, 1, replicas=1, timeouts=timeouts)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        start_tasks(client)
        head_processes = [each for each in cluster.list_processes() if not each.name.startswith("node")]
        with inject_fault(cluster, head_processes, signal.SIGKILL):
            time.sleep(2 * NODE_LEASE_S)  # The duration of the outage.
        assert_tasks_finish_in_their_first_attempt(client)
