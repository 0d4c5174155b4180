"""Tests of the adapters against the real peers. `make test-peers` runs them."""

import contextlib
import threading
import time

import pytest

from nodelease import Client

NODE_COUNT = 4
PILOT = "peers"
TIMEOUT_S = 120


@pytest.fixture
def client(start_cluster, tmp_path, monkeypatch):
    """A client of a cluster that `NODELEASE_CONFIG` names, with the pilot "peers" on all nodes."""
    monkeypatch.setenv("NODELEASE_CONFIG", str(start_cluster(NODE_COUNT, 2).client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        client.start_pilot(PILOT, NODE_COUNT)
        client.wait_for_pilot(PILOT, node_count=NODE_COUNT, timeout_s=TIMEOUT_S)
        yield client


@pytest.fixture
def reclaim_repeatedly(client):
    """Return a context manager that takes and returns half of the nodes `count` times while tasks run."""

    def reclaim_nodes(count, delay_s, statuses, is_finished):
        while len(statuses) < count and not is_finished.wait(0.05):
            if client.get_task_summary(PILOT).counts["running"] > NODE_COUNT:  # More than half of the slots.
                time.sleep(delay_s)
                request = client.request_urgent(
                    ["sleep", "0.2"], nodes=NODE_COUNT // 2, deadline_s=30, grace_s=0, walltime_s=30
                )
                statuses.append(request.status)
                client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S)
                client.wait_for_pilot(PILOT, node_count=NODE_COUNT, timeout_s=TIMEOUT_S)

    @contextlib.contextmanager
    def run_reclaims(count=3, delay_s=0.1):
        statuses, is_finished = [], threading.Event()
        thread = threading.Thread(target=reclaim_nodes, args=(count, delay_s, statuses, is_finished))
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
        assert statuses == ["granted"] * count
        assert sum(task.attempt_count > 1 for task in client.list_tasks(PILOT)) >= 2

    return run_reclaims
